//! The host thread's record of the streams that have subscriptions, and what it shares with each.

use std::sync::Arc;
use std::task::Waker;

use flotilla_multiraft::Input;
use flotilla_multiraft::admission::{Load, Permit};
use flotilla_multiraft::subscribe::{Notice, Session, StreamId, Wish};
use flotilla_types::Moment;
use foldhash::HashMap;
use parking_lot::Mutex;

/// The host takes the lock once in a turn, and the stream once for each message.
pub struct Subscriber {
    pub session: Session,
    /// For the session's backlog.
    pub buffers: Permit,
    /// Only while its client could take a message.
    pub waker: Option<Waker>,
}

pub struct Wishes {
    pub stream: StreamId,
    pub subscriber: Arc<Mutex<Subscriber>>,
    pub wishes: Vec<Wish>,
}

#[derive(Default)]
pub struct Subscribers(HashMap<StreamId, Arc<Mutex<Subscriber>>>);

impl Subscribers {
    /// Returns how many subscriptions they concern.
    pub fn enter(&mut self, wishes: Wishes, mut host: impl FnMut(Input)) -> usize {
        let (Wishes { stream, subscriber, wishes }, mut count) = (wishes, 0);
        self.0.entry(stream).or_insert(subscriber);
        for wish in wishes {
            count += if let Wish::Add(_, adds) = &wish { adds.len() } else { 1 };
            if matches!(wish, Wish::Close) {
                self.0.remove(&stream);
            }
            host(Input::Wish(stream, wish));
        }
        count
    }

    /// Never waits for a client: a session discards what it has no room for.
    pub fn deliver(
        &mut self,
        news: impl Iterator<Item = (StreamId, Vec<Notice>)>,
        now: Moment,
        mut host: impl FnMut(Input),
    ) {
        let mut to_wake = Vec::new();
        for (stream, notices) in news {
            let Some(subscriber) = self.0.get(&stream) else { continue };
            let Subscriber { session, buffers, waker } = &mut *subscriber.lock();
            session.on_notices(notices, buffers.room().bytes, now);
            buffers.resize(Load::bytes(session.backlog_bytes()));
            session.cancellations().for_each(|wish| host(Input::Wish(stream, wish)));
            to_wake.extend(waker.take());
        }
        to_wake.into_iter().for_each(Waker::wake);
    }
}
