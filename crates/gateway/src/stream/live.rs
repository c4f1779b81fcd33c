//! Waits for a stream's next records. All of a session's readers of one stream share one *tail*: a task with
//! a subscription to the log and a watch on its `config`.
//!
//! A tail keeps records only for a moment, and nothing for any one reader. A reader that has fallen behind, or
//! whose tail has ended since the `config` changed, reads from the cluster.

use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use flotilla_client::Subscriber;
use flotilla_types::limits::PAGE_BYTES;
use flotilla_types::{Error, Event, Record, Subscription};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::Stream;
use super::offset::Offset;
use super::read::{Page, Place};
use super::requests::{Lifetime, Start};
use super::state::{State, tail_of};
use crate::budget::Charge;
use crate::failure::Failure;

/// How long a tail keeps a record. As on a node, this bounds how late erased bytes can be sent.
const FRESH: Duration = Duration::from_millis(500);
/// How long a tail outlasts its readers, since one who polls is soon back.
const LINGER: Duration = Duration::from_secs(5);
/// What a tail costs, beside its names and records.
const TAIL_BYTES: usize = 3 << 10;

/// By partition, log and the version of the `config`.
pub type Tails = Mutex<HashMap<(Bytes, Bytes, Option<u64>), watch::Sender<Recent>>>;

#[derive(Default)]
pub struct Recent {
    /// The log is known to have come this far.
    through: u64,
    /// With no gap between them, up to `through`.
    batches: VecDeque<Batch>,
    failure: Option<Error>,
    /// Ends the tail.
    ended: CancellationToken,
}

struct Batch {
    /// It has all the data after this position, up to its last record.
    after: u64,
    records: Vec<Record>,
    stale_at: Instant,
    _charge: Charge,
}

impl Recent {
    /// All the data after `position`, if that is here, and no more than a page.
    fn after(&self, position: u64) -> Option<Vec<Bytes>> {
        let first = self.batches.iter().rposition(|batch| batch.after <= position)?;
        if self.batches[first].stale_at <= Instant::now() {
            return None;
        }
        let records = self.batches.range(first..).flat_map(|batch| &batch.records);
        let mut bytes = 0;
        let within_a_page = |record: &Record| {
            bytes += size_of::<Record>() + record.value.len();
            (bytes <= PAGE_BYTES).then(|| record.value.clone())
        };
        records.filter(|record| record.position > position).map(within_a_page).collect()
    }
}

impl State {
    /// How long a live reader may wait between reads. It must come back in time to renew a TTL.
    pub(super) fn patience(&self, longest: Duration) -> Duration {
        match self.lifetime {
            Lifetime::Idle(seconds) => longest.min(Duration::from_secs(seconds.max(1)) / 2),
            Lifetime::Unlimited | Lifetime::Until(_) => longest,
        }
    }
}

/// One live reader.
pub(super) struct Listener {
    pub stream: Stream,
    /// With the version of the `config` that it is for.
    tail: Option<(Option<u64>, watch::Receiver<Recent>)>,
}

impl Listener {
    pub fn new(stream: Stream) -> Listener {
        Listener { stream, tail: None }
    }

    /// What follows `place`, which may be no record. `None` at the deadline, or if the session has ended.
    pub async fn next(
        &mut self,
        place: &Place,
        deadline: Instant,
    ) -> Result<Option<Page>, Failure> {
        let Place { state, next, is_up_to_date } = place;
        let mut promised = None;
        if deadline <= Instant::now() {
            return Ok(None);
        } else if *is_up_to_date {
            let tail = match &mut self.tail {
                Some((version, tail)) if *version == state.version => tail,
                other => &mut other.insert((state.version, self.stream.join(state.version)?)).1,
            };
            let has_news = |it: &Recent| it.through > next.through || it.failure.is_some();
            let has_ended = match timeout_at(deadline, tail.wait_for(has_news)).await {
                Err(_) => return Ok(None),
                Ok(Err(_)) => true,
                Ok(Ok(recent)) => {
                    recent.failure.clone().map_or(Ok(()), Err)?;
                    if let Some(records) = recent.after(next.through) {
                        let next = Offset { through: recent.through, ..*next };
                        let place = Place { next, ..place.clone() };
                        return Ok(Some(Page { records, place, _charge: None }));
                    }
                    promised = Some((recent.through, recent.ended.clone()));
                    false
                }
            };
            self.tail.take_if(|_| has_ended);
        }
        if self.stream.session.ended.is_cancelled() {
            return Ok(None);
        }
        let page = Box::pin(self.stream.read(Start::After(*next))).await?;
        if let Some((through, ended)) = promised
            && page.place.is_up_to_date
            && page.place.next.through < through
        {
            // A recovery has lost what the tail was given.
            ended.cancel();
        }
        Ok(Some(page))
    }
}

impl Stream {
    /// Joins the tail of the stream as it is at `version`, which is started if there is none.
    fn join(&self, version: Option<u64>) -> Result<watch::Receiver<Recent>, Failure> {
        let name = (self.partition.clone(), self.log.clone(), version);
        let mut tails = self.session.streams.tails.lock();
        if let Some(tail) = tails.get(&name) {
            return Ok(tail.subscribe());
        }
        let names = self.partition.len() + 2 * self.log.len();
        let charge = self.session.budget.charge(TAIL_BYTES + names)?;
        let ended = self.session.ended.child_token();
        let (recent, receiver) = watch::channel(Recent { ended, ..Recent::default() });
        tails.insert(name.clone(), recent.clone());
        let tail = Tail { stream: self.clone(), version, recent };
        tokio::spawn(async move {
            // The tail's position is not its readers'. Each of them finds out about its own by a read.
            let failure =
                tail.run().await.err().filter(|it| !matches!(it, Error::ForeignPosition { .. }));
            tail.stream.session.streams.tails.lock().remove(&name);
            tail.recent.send_modify(|it| (it.failure, it.batches) = (failure, VecDeque::new()));
            drop(charge);
        });
        Ok(receiver)
    }
}

struct Tail {
    stream: Stream,
    version: Option<u64>,
    recent: watch::Sender<Recent>,
}

impl Tail {
    /// Returns once the `config` has changed, or nobody is reading.
    async fn run(&self) -> Result<(), Error> {
        let Stream { session, partition, log } = &self.stream;
        // Not from a reader's offset, which could be made up.
        let through = tail_of(&Box::pin(self.stream.read_log(None)).await?);
        self.skip_to(through);
        let wanted = Subscription::log(partition.clone(), log.clone(), through + 1);
        let mut log = session.client.subscribe(wanted);
        let mut config = session.client.watch(partition.clone(), self.stream.key("config"));
        let ended = self.recent.borrow().ended.clone();
        let (mut deserted, mut ended) = (pin!(self.deserted()), pin!(ended.cancelled()));
        loop {
            let stale_at = self.recent.borrow().batches.front().map(|batch| batch.stale_at);
            let is_current = tokio::select! {
                event = log.next() => Box::pin(self.publish(event?, &mut log)).await?,
                event = config.next() => match event? {
                    Event::Item(item) => self.version == Some(item.version),
                    Event::Absent(_) => self.version.is_none(),
                    _ => true,
                },
                () = sleep_until(stale_at.unwrap_or_else(Instant::now)), if stale_at.is_some() => {
                    self.recent.send_if_modified(|recent| {
                        recent.batches.pop_front();
                        false
                    });
                    true
                }
                () = &mut deserted => false,
                () = &mut ended => false,
            };
            if !is_current {
                return Ok(());
            }
        }
    }

    /// Hands `first`, and what has come with it, to the readers. Returns whether the `config` is unchanged.
    async fn publish(&self, first: Event, log: &mut Subscriber) -> Result<bool, Error> {
        let (mut records, mut bytes, mut next) = (Vec::new(), 0, Some(first));
        while let Some(event) = next {
            bytes += size_of::<Record>() + event.bytes();
            match event {
                Event::Record(record) => records.push(record),
                Event::TrimmedBefore(mark) => {
                    records.clear();
                    self.skip_to(mark - 1);
                }
                _ => {}
            }
            next = if bytes < PAGE_BYTES { log.next().now_or_never().transpose()? } else { None };
        }
        let Some(through) = records.last().map(|last| last.position) else { return Ok(true) };
        let Ok(_charge) = self.stream.session.streams.recent.charge(bytes) else {
            self.skip_to(through);
            return Ok(true);
        };
        // The watch may be behind the log, so these could be of a new stream that has taken the name.
        let stale_at = Instant::now() + FRESH;
        let config = self.stream.fetch(&self.stream.key("config")).await?;
        if config.map(|item| item.version) != self.version {
            return Ok(false);
        }
        self.recent.send_modify(|recent| {
            let (after, now) = (std::mem::replace(&mut recent.through, through), Instant::now());
            while recent.batches.pop_front_if(|batch| batch.stale_at <= now).is_some() {}
            recent.batches.push_back(Batch { after, records, stale_at, _charge });
        });
        Ok(true)
    }

    /// Has the readers fetch what is up to `through` for themselves.
    fn skip_to(&self, through: u64) {
        self.recent.send_modify(|it| (it.through, it.batches) = (through, VecDeque::new()));
    }

    async fn deserted(&self) {
        while !self.recent.is_closed() {
            self.recent.closed().await;
            sleep(LINGER).await;
        }
    }
}
