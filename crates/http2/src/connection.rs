//! One connection: it reads, runs the calls that are due, and writes.

use std::io::{self, ErrorKind};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::prefetch::prefetch_start;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::call::Call;
use crate::frame::{Splitter, Violation};
use crate::held::Held;
use crate::session::Session;
use crate::socket::Buffered;
use crate::table::Table;
use crate::{Limits, Service, Socket, Turn};

/// After this many reads or writes, the thread's other connections get their turn.
const ROUNDS_PER_POLL: usize = 8;
const CALLS_PER_ROUND: usize = 128;
/// A connection that has begun so many calls at once is looked at again this soon. How late that is shows
/// how long its socket had to wait for the thread, which cannot be told of a connection that slept.
const BUSY_CALLS: u32 = 8;
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(5);
const TICK: Duration = Duration::from_secs(20);
/// A client is pinged at this tick since it was last heard, and hung up on at the next.
const PING_AT_TICK: u32 = 4;
/// A client that has been sending for so long is shown that it is heard. On a slow link its pings wait
/// behind its own data, and it would take us for lost.
const SIGN_OF_LIFE_AFTER: Duration = Duration::from_millis(50);
/// A shorter read may be only a ping, and must not hide that its call cannot answer.
const SIGN_OF_LIFE_BYTES: usize = 256;
/// How long a client has to hang up, once it has been sent all.
const LINGER: Duration = Duration::from_secs(2);

/// Serves one connection in a task of its own.
pub async fn serve(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    limits: Limits,
    service: impl Service<Shared = ()>,
    closing: impl Future<Output = ()>,
) -> io::Result<()> {
    let (mut connection, mut socket) =
        (Connection::new(limits, service, closing), Buffered::new(socket));
    std::future::poll_fn(|context| connection.poll(context, &mut socket, &mut ())).await
}

/// It needs Tokio's timers, and must be polled with the same waker and socket for as long as it lasts.
#[repr(C)] // The seats of its calls come last.
pub struct Connection<S: Service, C> {
    splitter: Splitter,
    /// What is left of the last read, if the session could not take it all.
    backlog: Option<Bytes>,
    held: Held,
    /// TLS may hold back what it was given.
    is_flushed: bool,
    /// Our side of the socket has been shut. `tick` then says when to stop waiting for the client's.
    is_shut: bool,
    silent_ticks: u32,
    read_at: Instant,
    /// The first read since anything was written.
    unanswered_since: Option<Instant>,
    /// The first read since one found nothing, or when that was due.
    reading_since: Option<Instant>,
    /// This and the next three wake the session's own slot.
    tick: Pin<Box<Sleep>>,
    /// For all the refusals that are held.
    refusals_due: Option<Pin<Box<Sleep>>>,
    /// For all the rows, with its deadline. It is left running when they end, so few calls have to set it.
    alarm: Option<(Instant, Pin<Box<Sleep>>)>,
    closing: Option<Pin<Box<C>>>,
    /// Only for a busy connection.
    due_back: Option<Pin<Box<Sleep>>>,
    session: Session<S>,
}

impl<S: Service, C: Future<Output = ()>> Connection<S, C> {
    /// Once `closing` is ready, the client is asked to leave.
    pub fn new(limits: Limits, service: S, closing: C) -> Self {
        let session = Session::new(limits, service);
        session.own_slot.wake_by_ref();
        Connection {
            splitter: Splitter::default(),
            backlog: None,
            session,
            held: Held::default(),
            is_flushed: true,
            is_shut: false,
            silent_ticks: 0,
            read_at: Instant::now(),
            unanswered_since: None,
            reading_since: None,
            tick: Box::pin(sleep(TICK)),
            refusals_due: None,
            alarm: None,
            due_back: None,
            closing: Some(Box::pin(closing)),
        }
    }

    /// Starts to load the connection itself. It is the first step of loading what a poll will need.
    #[inline]
    pub fn prefetch_own(&self) {
        prefetch_start(self, size_of::<Self>() - Table::<Call<S>>::SEAT_BYTES);
    }

    /// The second step. The service and [the rows](Self::first_rows) are left to the caller.
    #[inline]
    pub fn prefetch_calls(&self, will_read: bool) {
        self.session.prefetch(will_read);
    }

    /// Those among the first few calls.
    #[inline]
    pub fn first_rows(&self) -> impl Iterator<Item = &S::Row> {
        self.session.first_rows()
    }

    pub fn service(&self) -> &S {
        &self.session.service
    }

    /// Gives the call an extra turn, if it is still a row. That may have no room. Poll the connection afterwards.
    pub fn visit_row(
        &mut self,
        stream: u32,
        visit: impl FnOnce(&mut S, &mut S::Row, &mut Turn<S>),
    ) {
        self.session.give_turn(stream, &[], visit);
    }

    /// Ready when the client has left, or has been asked to and the calls that it had begun have ended.
    pub fn poll(
        &mut self,
        context: &mut Context,
        socket: &mut impl Socket,
        shared: &mut S::Shared,
    ) -> Poll<io::Result<()>> {
        if self.is_shut {
            return self.linger(context, socket).map(Ok);
        }
        // Until Tokio has fired the timer, it has not looked at the socket either.
        if let Some(timer) = self.due_back.take_if(|it| it.is_elapsed()) {
            self.reading_since.get_or_insert(timer.deadline());
        }
        let calls_before = self.session.calls_begun();
        for _ in 0..ROUNDS_PER_POLL {
            let was_behind = !self.may_read(context)?;
            let read = match was_behind {
                true => Poll::Pending,
                false => self.poll_read(context, socket, shared)?,
            };
            if read == Poll::Ready(0) {
                return Poll::Ready(Ok(()));
            }
            if let Some(delay) = self.session.refusals.delay.take() {
                self.release_refusals_by(Instant::now() + delay);
            }
            if self.session.collect_woken() {
                self.tend()?;
            }
            self.run_calls(context, shared);
            self.set_alarm();
            let is_blocked = self.poll_write(context, socket)?.is_pending();
            let is_blocked = match read {
                Poll::Ready(bytes) if !is_blocked => {
                    self.show_life(context, socket, bytes)?.is_pending()
                }
                _ => is_blocked,
            };
            // TLS may have to wait for room to say goodbye, and the timer must still be heard.
            if !is_blocked
                && self.session.is_finished()
                && socket.poll_shutdown(context)?.is_ready()
            {
                self.is_shut = true;
                self.tick.as_mut().reset(Instant::now() + LINGER);
                return self.linger(context, socket).map(Ok);
            }

            let can_read = self.may_read(context)? && (read.is_ready() || was_behind);
            let can_run = self.session.has_calls_to_run() && !self.session.out.is_full();
            if can_read || can_run {
                continue;
            }
            if self.session.agenda.prepare_to_sleep(context.waker()) {
                let is_busy = self.session.calls_begun() - calls_before >= BUSY_CALLS;
                if is_busy
                    && self
                        .due_back
                        .insert(Box::pin(sleep(LOOK_AGAIN_AFTER)))
                        .as_mut()
                        .poll(context)
                        .is_ready()
                {
                    break;
                }
                return Poll::Pending;
            }
        }
        // A task that woke itself would run again before Tokio had looked at the other sockets.
        _ = pin!(tokio::task::yield_now()).poll(context);
        Poll::Pending
    }

    /// A frame that came to a closed socket would be answered by a reset, which discards any replies that the
    /// client has yet to read. A proxy then has those calls made again.
    fn linger(&mut self, context: &mut Context, socket: &mut impl Socket) -> Poll<()> {
        if self.tick.as_mut().poll(context).is_ready() {
            return Poll::Ready(());
        }
        for _ in 0..ROUNDS_PER_POLL {
            if let Ok([]) | Err(_) = ready!(socket.poll_take(context)) {
                return Poll::Ready(());
            }
        }
        _ = pin!(tokio::task::yield_now()).poll(context);
        Poll::Pending
    }

    fn may_read(&mut self, context: &mut Context) -> io::Result<bool> {
        let backlog = self.backlog.as_ref().map_or(0, Bytes::len);
        let bytes = self.session.held_bytes() + self.splitter.held_bytes() + backlog;
        let has_room = self.held.charge(bytes, &mut self.session.service, context)?;
        Ok(has_room && self.session.takes_frames())
    }

    /// Tokio's budget is meant for one call. Shared, it would run out, and have the rest polled in vain.
    fn run_calls(&mut self, context: &mut Context, shared: &mut S::Shared) {
        let run = async { self.session.run_calls(CALLS_PER_ROUND, shared) };
        _ = pin!(unconstrained(run)).poll(context);
    }

    fn poll_read(
        &mut self,
        context: &mut Context,
        socket: &mut impl Socket,
        shared: &mut S::Shared,
    ) -> Poll<io::Result<usize>> {
        let fed = if let Some(backlog) = self.backlog.take() {
            self.feed(&backlog, shared, |rest| backlog.slice_ref(rest))
        } else {
            let reading_since = self.reading_since.take();
            let bytes = ready!(socket.poll_take(context))?;
            let now = Instant::now();
            let behind = now - *self.reading_since.insert(reading_since.unwrap_or(now));
            self.session.behind_for = behind + self.session.respite.on_read(now);
            self.read_at = now;
            self.feed(bytes, shared, Bytes::copy_from_slice)
        };
        Poll::Ready(fed.map_err(|violation| {
            self.session.fail(violation.0);
            // It is told why only if that takes no waiting.
            _ = self.poll_write(context, socket);
            io::Error::new(ErrorKind::InvalidData, violation)
        }))
    }

    /// Returns how many `bytes` there were. Those that the session has no room for yet are kept.
    fn feed(
        &mut self,
        bytes: &[u8],
        shared: &mut S::Shared,
        keep: impl FnOnce(&[u8]) -> Bytes,
    ) -> Result<usize, Violation> {
        self.silent_ticks = 0;
        let session = &mut self.session;
        let rest = self.splitter.feed(bytes, |frame| {
            session.on_frame(frame, shared).map(|()| session.takes_frames())
        })?;
        self.backlog = (!rest.is_empty()).then(|| keep(rest));
        Ok(bytes.len())
    }

    /// After a read that has left nothing to write.
    fn show_life(
        &mut self,
        context: &mut Context,
        socket: &mut impl Socket,
        read_bytes: usize,
    ) -> Poll<io::Result<()>> {
        let now = self.read_at;
        if now < *self.unanswered_since.get_or_insert(now) + SIGN_OF_LIFE_AFTER
            || read_bytes < SIGN_OF_LIFE_BYTES
        {
            return Poll::Ready(Ok(()));
        }
        self.session.give_sign_of_life();
        let written = self.poll_write(context, socket);
        self.unanswered_since = Some(now);
        written
    }

    fn poll_write(
        &mut self,
        context: &mut Context,
        socket: &mut impl Socket,
    ) -> Poll<io::Result<()>> {
        let (out, mut written) = (&mut self.session.out, 0);
        while let unsent @ [_, ..] = &out.bytes()[written..] {
            match socket.poll_write(context, unsent)? {
                Poll::Ready(0) => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                Poll::Ready(bytes) => written += bytes,
                Poll::Pending => break,
            }
        }
        if written > 0 {
            out.consume(written);
            (self.is_flushed, self.unanswered_since) = (false, None);
        }
        if !out.bytes().is_empty() {
            return Poll::Pending;
        }
        if !self.is_flushed {
            ready!(socket.poll_flush(context))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }

    fn release_refusals_by(&mut self, deadline: Instant) {
        if self.refusals_due.as_ref().is_none_or(|timer| deadline < timer.deadline()) {
            self.refusals_due = Some(Box::pin(sleep_until(deadline)));
            self.session.own_slot.wake_by_ref();
        }
    }

    fn set_alarm(&mut self) {
        if let Some(wanted) = self.session.alarm
            && self.alarm.as_ref().is_none_or(|&(set, _)| wanted < set)
        {
            self.alarm = Some((wanted, Box::pin(sleep_until(wanted))));
            self.session.own_slot.wake_by_ref();
        }
    }

    fn tend(&mut self) -> io::Result<()> {
        self.session.own_slot.begin_poll();
        let waker = Waker::from(self.session.own_slot.clone());
        let context = &mut Context::from_waker(&waker);
        if self.closing.take_if(|closing| closing.as_mut().poll(context).is_ready()).is_some() {
            self.session.close();
        }
        if self.refusals_due.take_if(|timer| timer.as_mut().poll(context).is_ready()).is_some() {
            self.session.refusals.release();
        }
        if self.alarm.take_if(|(_, timer)| timer.as_mut().poll(context).is_ready()).is_some() {
            self.session.ring_alarm(Instant::now());
        }
        self.session.end_respite_if_due(context);
        while self.tick.as_mut().poll(context).is_ready() {
            self.tick.as_mut().reset(Instant::now() + TICK);
            self.silent_ticks += 1;
            match self.silent_ticks {
                ..PING_AT_TICK => {}
                PING_AT_TICK => self.session.out.ping(&[0; 8]),
                _ => return Err(io::Error::new(ErrorKind::TimedOut, "the client is silent")),
            }
        }
        Ok(())
    }
}
