//! Drives one [`Session`] against this node's host. It has no task: whoever sends its deliveries polls it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll};

use bytes::Bytes;
use flotilla_multiraft::admission::{Account, Load, OVERHEAD_BYTES};
use flotilla_multiraft::subscribe::{Delivery, Session, StreamId, Wish};
use flotilla_multiraft::{Operation, Reply};
use flotilla_types::{Error, Event, Moment, Query, ShardId, Subscription};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep};

use super::most_reply_bytes;
use crate::api::{Context, Front};
use crate::driver::{Call, Mailbox, Subscriber, Wishes, new_stream_id};
use crate::os::clock;
use crate::server::limits::refusals::refuse;

/// The session has given a read up by then.
const READ_PATIENCE: std::time::Duration = std::time::Duration::from_secs(4);

pub struct Direct {
    front: Arc<Front>,
    account: Arc<Account>,
    stream: StreamId,
    subscriber: Arc<Mutex<Subscriber>>,
    answers: Arc<Mailbox>,
    /// `None` if its pages are whole, whatever the room.
    most_delivery_bytes: Option<usize>,
    timer: Pin<Box<Sleep>>,
    timer_at: Moment,
    /// As the node's gauge has it.
    joining: usize,
}

impl Direct {
    pub fn new(front: Arc<Front>, context: &Context) -> Result<Direct, Error> {
        front.host.check_running()?;
        let (session, buffers) = (Session::default(), context.buffers.permit());
        let keys = front.connections.holding(context.pass.as_ref());
        Ok(Direct {
            front,
            account: context.account.clone(),
            stream: new_stream_id(),
            subscriber: Arc::new(Mutex::new(Subscriber { session, buffers, keys, waker: None })),
            answers: Arc::new(Mailbox::for_call(&context.buffers)),
            most_delivery_bytes: None,
            timer: Box::pin(sleep(READ_PATIENCE)),
            timer_at: Moment::NEVER,
            joining: 0,
        })
    }

    /// For a `Subscribe` stream, which may be left unread for long. Its replies shrink with the room.
    pub fn with_small_replies(mut self, context: &Context) -> Direct {
        self.most_delivery_bytes = Some(most_reply_bytes(context));
        self
    }

    /// Poll again after changing it.
    pub fn with_session<T>(&self, act: impl FnOnce(&mut Session) -> T) -> T {
        act(&mut self.subscriber.lock().session)
    }

    pub fn add(&self, id: u64, shard: ShardId, wanted: Subscription) {
        // The names may be kept for long, and would otherwise pin the message that they came in.
        let mut partition = Bytes::from([&*wanted.partition, &wanted.name].concat());
        let name = partition.split_off(wanted.partition.len());
        self.with_session(|it| it.add(id, shard, Subscription { partition, name, ..wanted }));
    }

    /// Call it only when the client can take a message. An error is final.
    pub fn poll_next(&mut self, context: &mut task::Context) -> Poll<Result<Delivery, Error>> {
        loop {
            let (now, mut wishes, mut reads) = (clock::moment(), Vec::new(), Vec::new());
            let mut subscriber = self.subscriber.lock();
            let Subscriber { session, buffers, keys, waker } = &mut *subscriber;
            let mut may_have_more = session.has_answers();
            if !may_have_more && let Poll::Ready(replies) = self.answers.poll_collect(context) {
                may_have_more = true;
                for (id, reply) in replies {
                    session.on_answer(id, answer_in(reply));
                }
            }
            session.set_room_for_keys(keys.room_bytes());
            if let Some(most_bytes) = self.most_delivery_bytes {
                session.set_room_for_deliveries(buffers.room().bytes, most_bytes);
            }
            let delivery = session.take(now)?;
            session.start(
                now,
                self.account.check(Load::one(OVERHEAD_BYTES)),
                &mut wishes,
                &mut reads,
            );
            buffers.resize(Load::bytes(session.backlog_bytes()));
            keys.resize(session.key_bytes());
            *waker = delivery.is_none().then(|| context.waker().clone());
            may_have_more |= session.has_news();
            let (wake_at, joining) = (session.wake_at(now), session.joining());
            drop(subscriber);

            self.count_joining(joining);
            self.wish(wishes);
            may_have_more |= self.read(reads, now).is_err();
            if let Some(delivery) = delivery {
                let changes = delivery.count(Event::is_change);
                self.front.host.latencies.deliveries.add(changes as u64, delivery.waited);
                return Poll::Ready(Ok(delivery));
            }
            if std::mem::replace(&mut self.timer_at, wake_at) != wake_at || self.timer.is_elapsed()
            {
                self.timer.as_mut().reset(Instant::now() + clock::until(wake_at));
            }
            if !may_have_more && self.timer.as_mut().poll(context).is_pending() {
                return Poll::Pending;
            }
        }
    }

    fn wish(&self, wishes: Vec<Wish>) {
        if !wishes.is_empty() {
            let (stream, subscriber) = (self.stream, self.subscriber.clone());
            self.front.host.wish(Wishes { stream, subscriber, wishes });
        }
    }

    /// They are admitted as any client's reads are. An error says that the session has been told.
    fn read(&self, reads: Vec<(u64, ShardId, Query)>, now: Moment) -> Result<(), ()> {
        if reads.is_empty() {
            return Ok(());
        }
        let mut admitted = self.account.admit(Load::default()).expect("nothing always fits");
        let (mut calls, mut outcome) = (Vec::new(), Ok(()));
        for (tag, shard, query) in reads {
            let operation = Operation::Read(query);
            match admitted.add(operation.cost()) {
                Ok(()) => calls.push(Call { tag, shard, operation }),
                Err(limit) => {
                    self.with_session(|it| it.on_answer(tag, Err(refuse(limit))));
                    outcome = Err(());
                }
            }
        }
        if !calls.is_empty() {
            self.front.metrics.subscriptions.reads.inc_by(calls.len() as u64);
            self.front.host.submit(calls, admitted, now + READ_PATIENCE, &self.answers);
        }
        outcome
    }

    fn count_joining(&mut self, joining: usize) {
        let before = std::mem::replace(&mut self.joining, joining);
        if joining != before {
            self.front.metrics.subscriptions.joining.inc_by(joining as i64 - before as i64);
        }
    }
}

impl Drop for Direct {
    fn drop(&mut self) {
        self.count_joining(0);
        self.wish(vec![Wish::Close]);
    }
}

fn answer_in(reply: Reply) -> Result<flotilla_types::Answer, Error> {
    match reply {
        Reply::Answer(answer) => Ok(answer),
        Reply::Page(page) => Ok(flotilla_types::Answer::Log(page.decode())),
        Reply::Failed(error) => Err(error),
        Reply::Written(_) => unreachable!("a session only reads"),
    }
}
