//! The replies that wait for one client.
//!
//! A stream's short replies are encoded by the loop that delivers them, so that all their objects are
//! freed on the thread that made them, and the front end collects one buffer. Copying the long ones
//! is left to the front end. Every loop delivers to the same mailbox, so they encode outside its lock.
//!
//! A row's mailbox passes a few kilobytes of successes straight to its thread's [tray](super::tray).

use std::collections::VecDeque;
use std::future::poll_fn;
use std::iter::Peekable;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use flotilla_multiraft::admission::{Load, OVERHEAD_BYTES, Permit};
use flotilla_multiraft::{Reply, WorkerCount};
use flotilla_proto::v1;
use flotilla_types::{Answer, Error, Item, Limit, Record};
use parking_lot::Mutex;

use super::tray::{Address, Post, Tray};
use crate::api::grpc::encoded_replies::EncodedReplies;
use crate::server::limits::buffers::{Buffers, FREE_BYTES};
use crate::server::limits::refusals::refuse;

/// While this much waits uncollected, data is turned away.
const MAILBOX_BYTES: usize = 8 << 20;
/// One collection ends with the reply that takes it past this size.
const COLLECTION_BYTES: usize = 1 << 20;
/// The longest reply that a loop encodes.
const SHORT_REPLY_BYTES: usize = 8 << 10;
/// A guess, to size a buffer.
const USUAL_REPLY_BYTES: usize = 128;

/// A loop never waits for a client to collect: once its mailbox is full, answers
/// become `Overloaded`. The outcome of a write is always kept.
#[derive(Default)]
#[repr(C)] // A usual reply needs only the start, which lies beside the counts of its owners.
pub struct Mailbox {
    /// Only for a row.
    tray: Option<(Arc<Tray>, Address)>,
    /// What has been put there since the row last sent what it had.
    tray_bytes: AtomicUsize,
    is_for_stream: bool,
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    replies: VecDeque<(u64, Reply)>,
    /// Of `replies`.
    reply_bytes: usize,
    /// Only for a stream.
    encoded: Option<EncodedReplies>,
    /// Those of its replies that say `Overloaded`, which the front end sends less often.
    refusals: EncodedReplies,
    /// For all that waits, since the front end or the client may be slow to collect it.
    permit: Option<Permit>,
    /// Only while the mailbox is empty.
    collector: Option<Waker>,
}

struct Collection {
    encoded: EncodedReplies,
    refusals: EncodedReplies,
    rest: Vec<(u64, Reply)>,
}

impl Mailbox {
    /// It is also full as soon as its connection has no more room for buffers.
    pub fn for_call(buffers: &Buffers) -> Mailbox {
        let waiting = Mutex::new(Waiting { permit: Some(buffers.permit()), ..Waiting::default() });
        Mailbox { waiting, ..Mailbox::default() }
    }

    pub fn for_stream(buffers: &Buffers) -> Mailbox {
        let mut mailbox = Mailbox::for_call(buffers);
        mailbox.waiting.get_mut().encoded = Some(EncodedReplies::default());
        Mailbox { is_for_stream: true, ..mailbox }
    }

    /// For a row, which is told of every delivery by a parcel.
    pub fn with_tray(self, tray: &Arc<Tray>, address: Address) -> Mailbox {
        Mailbox { tray: Some((tray.clone(), address)), ..self }
    }

    /// For a row that has sent all that it got from the tray.
    pub fn on_tray_emptied(&self) {
        self.tray_bytes.store(0, Relaxed);
    }

    /// Whether its client is so far behind that a large answer would probably be turned away.
    pub(super) fn is_backed_up(&self) -> bool {
        let waiting = self.waiting.lock();
        let room = waiting.permit.as_ref().map_or(usize::MAX, |permit| permit.room().bytes);
        waiting.bytes() > (MAILBOX_BYTES / 2).min(room)
    }

    /// Returns whom to wake.
    pub(super) fn deliver<R>(&self, replies: R, post: &mut Post) -> Option<Waker>
    where
        R: IntoIterator<Item = (u64, Reply)> + AsRef<[(u64, Reply)]>,
    {
        if let Some((tray, address)) = &self.tray {
            let (bundle, &(tag, _)) = (post.bundle_for(tray), replies.as_ref().first()?);
            if self.take_room_in_tray(replies.as_ref()) {
                bundle.add(*address, tag, replies.into_iter());
                return None;
            }
            bundle.add(*address, tag, std::iter::empty());
        }
        let mut replies = replies.into_iter().peekable();
        let encoded = self.encode_ahead(&mut replies);
        let mut waiting = self.waiting.lock();
        if let Some(all) = &mut waiting.encoded {
            all.append(encoded);
        }
        let most_bytes = waiting.most_bytes();
        for (tag, mut reply) in replies {
            let (held, mut bytes) = (waiting.bytes(), size_of_reply(&reply));
            let is_full = held > MAILBOX_BYTES || held + bytes > most_bytes;
            if is_full && reply.answers_a_read() {
                (reply, bytes) = (Reply::Failed(refuse(Limit::Buffers)), OVERHEAD_BYTES);
            }
            waiting.push(tag, reply, bytes);
        }
        waiting.update_permit();
        waiting.collector.take()
    }

    fn take_room_in_tray(&self, replies: &[(u64, Reply)]) -> bool {
        let add = |bytes: usize, (_, reply): &(u64, Reply)| {
            let bytes = bytes + size_of_reply(reply);
            (bytes < FREE_BYTES && !matches!(reply, Reply::Failed(_))).then_some(bytes)
        };
        self.tray_bytes
            .fetch_update(Relaxed, Relaxed, |held| replies.iter().try_fold(held, add))
            .is_ok()
    }

    /// Takes the first of `replies`, for as long as they are short and would fit if every loop did the same.
    fn encode_ahead(
        &self,
        replies: &mut Peekable<impl Iterator<Item = (u64, Reply)>>,
    ) -> EncodedReplies {
        let mut encoded = EncodedReplies::default();
        if !self.is_for_stream {
            return encoded;
        }
        let room = {
            let waiting = self.waiting.lock();
            waiting.most_bytes().min(COLLECTION_BYTES / 2).saturating_sub(waiting.bytes())
        };
        while let Some((tag, reply)) = replies.next_if(|(_, reply)| {
            let left = (room / WorkerCount::MAX).saturating_sub(encoded.byte_count());
            !matches!(reply, Reply::Failed(_))
                && size_of_reply(reply) <= left.min(SHORT_REPLY_BYTES)
        }) {
            if encoded.count() == 0 {
                encoded.reserve(USUAL_REPLY_BYTES * (1 + replies.size_hint().0));
            }
            encoded.push(tag, reply);
        }
        encoded
    }

    /// Waits for at least one reply to calls that did not come on a stream. Cancelling it loses none.
    pub async fn collect(&self) -> Vec<(u64, Reply)> {
        poll_fn(|context| self.poll_collect(context)).await
    }

    pub fn poll_collect(&self, context: &mut Context) -> Poll<Vec<(u64, Reply)>> {
        let mut waiting = self.waiting.lock();
        if let Some(taken) = waiting.take() {
            return Poll::Ready(taken.rest);
        }
        waiting.collector.get_or_insert_with(|| Waker::noop().clone()).clone_from(context.waker());
        Poll::Pending
    }

    /// For a row that has made one call.
    pub fn take_reply(&self) -> Option<Reply> {
        self.waiting.lock().take()?.rest.pop().map(|(_, reply)| reply)
    }

    /// For a stream, with its refusals apart.
    pub fn take_encoded(&self) -> Option<(EncodedReplies, EncodedReplies)> {
        let Collection { mut encoded, refusals, rest } = self.waiting.lock().take()?;
        encoded.reserve(rest.iter().map(|(_, reply)| size_of_reply(reply)).sum());
        rest.into_iter().for_each(|(tag, reply)| encoded.push(tag, reply));
        Some((encoded, refusals))
    }
}

impl Waiting {
    fn bytes(&self) -> usize {
        let encoded = self.encoded.as_ref().map_or(0, EncodedReplies::byte_count);
        self.reply_bytes + encoded + self.refusals.byte_count()
    }

    /// What its connection has room for.
    fn most_bytes(&self) -> usize {
        let room = self.permit.as_ref().map_or(usize::MAX, |permit| permit.room().bytes);
        self.bytes().saturating_add(room).max(FREE_BYTES)
    }

    fn push(&mut self, tag: u64, reply: Reply, bytes: usize) {
        if matches!(reply, Reply::Failed(Error::Overloaded(_)))
            && self.encoded.is_some()
            && self.refusals.byte_count() < COLLECTION_BYTES / 4
        {
            self.refusals.push(tag, reply);
        } else if let Some(encoded) = &mut self.encoded
            && bytes <= SHORT_REPLY_BYTES
            && encoded.byte_count() < COLLECTION_BYTES / 2
        {
            encoded.push(tag, reply);
        } else {
            self.reply_bytes += bytes;
            self.replies.push_back((tag, reply));
        }
    }

    fn take(&mut self) -> Option<Collection> {
        let stop_at =
            Some(self.bytes()).filter(|&bytes| bytes > 0)?.saturating_sub(COLLECTION_BYTES);
        let encoded = self.encoded.as_mut().map(std::mem::take);
        let (refusals, mut replies) = (std::mem::take(&mut self.refusals), Vec::new());
        while let Some(reply) = self.replies.pop_front_if(|_| self.reply_bytes > stop_at) {
            self.reply_bytes -= size_of_reply(&reply.1);
            replies.push(reply);
        }
        if self.replies.is_empty() {
            self.replies = VecDeque::new();
        }
        self.update_permit();
        Some(Collection { encoded: encoded.unwrap_or_default(), refusals, rest: replies })
    }

    fn update_permit(&mut self) {
        let bytes = self.bytes();
        self.permit.iter_mut().for_each(|permit| permit.resize(Load::bytes(bytes)));
    }
}

pub fn to_wire(tag: u64, reply: Reply) -> v1::Reply {
    match reply {
        Reply::Written(written) => v1::Reply::new(tag, written),
        Reply::Answer(answer) => v1::Reply::new(tag, answer),
        Reply::Page(page) => v1::Reply::new(tag, Answer::Log(page.decode())),
        Reply::Failed(error) => v1::Reply::new(tag, error),
    }
}

fn size_of_reply(reply: &Reply) -> usize {
    let size_of_item = |item: &Item| OVERHEAD_BYTES + item.key.len() + item.value.len();
    let size_of_record = |record: &Record| OVERHEAD_BYTES + record.value.len();
    OVERHEAD_BYTES
        + match reply {
            Reply::Written(written) => size_of_val(&written.effects[..]),
            Reply::Answer(Answer::Item(item)) => item.iter().map(size_of_item).sum(),
            Reply::Answer(Answer::Scan(page)) => page.items.iter().map(size_of_item).sum(),
            Reply::Answer(Answer::Names(page)) => page.names.iter().map(|name| name.len()).sum(),
            Reply::Answer(Answer::Log(page)) => page.records.iter().map(size_of_record).sum(),
            Reply::Page(page) => page.byte_count(),
            Reply::Failed(_) => 0,
        }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{NodeId, ShardId, Written};
    use prost::Message;

    use super::*;
    use crate::server::limits::buffers::{BufferBudget, ConnectionBuffers, PREFIX_BYTES};

    #[test]
    fn answers_to_plain_calls_count_while_the_front_end_has_yet_to_collect_them() {
        let buffers = ConnectionBuffers::new(Arc::new(BufferBudget::new(8 << 20))).of(None);
        let item = Item::new("".into(), vec![0; 1 << 20].into(), 1);
        let mailboxes: Vec<_> = (0..100).map(|_| Mailbox::for_call(&buffers)).collect();
        for mailbox in &mailboxes {
            let answer = Reply::Answer(Answer::Item(Some(item.clone())));
            mailbox.deliver([(0, answer)], &mut Post::default());
        }
        assert!(mailboxes.iter().map(|it| it.waiting.lock().bytes()).sum::<usize>() < 8 << 20);
    }

    #[test]
    fn a_stream_gets_each_reply_once_whichever_thread_encodes_it_and_then_holds_nothing() {
        let buffers = ConnectionBuffers::new(Arc::new(BufferBudget::new(64 << 20))).of(None);
        let (mailbox, room) = (Mailbox::for_stream(&buffers), buffers.permit().room());
        let answer = |tag| {
            let value = vec![7; tag as usize * 40].into();
            (tag, Reply::Answer(Answer::Item(Some(Item::new("".into(), value, 1)))))
        };
        let (tray, mut post) = (Arc::default(), Post::default());
        let mailbox = mailbox.with_tray(&tray, Address::default());
        assert!(mailbox.take_encoded().is_none());
        // The tray takes a few kilobytes, and then no more until it has been emptied.
        for tags in [0..10, 10..15, 15..20, 20..200, 200..400] {
            mailbox.deliver(Vec::from_iter(tags.map(answer)), &mut post);
        }
        assert_eq!(post.send().count(), 0);

        let (bundles, mut replies) = (tray.take(Waker::noop()), Vec::new());
        let parcels = || (0..bundles[0].addresses().count()).map(|it| bundles[0].parcel(it).1);
        assert!(parcels().map(|parcel| parcel.count).eq([10, 5, 0, 0, 0]));
        for parcel in parcels() {
            replies.extend(v1::StreamReply::decode(parcel.replies).unwrap().replies);
        }
        while replies.len() < 400 {
            let message = mailbox.take_encoded().unwrap().0.finish(0, 0, 0);
            assert!(message.len() < 2 * COLLECTION_BYTES);
            replies.extend(v1::StreamReply::decode(&message[PREFIX_BYTES..]).unwrap().replies);
        }
        replies.sort_by_key(|reply| reply.tag);
        let wanted = (0..400).map(answer).map(|(tag, reply)| to_wire(tag, reply));
        assert!(replies.into_iter().eq(wanted));
        assert_eq!(buffers.permit().room(), room);
    }

    #[tokio::test]
    async fn a_caller_that_stops_collecting_loses_answers_but_no_outcome_of_a_write() {
        let item = Item::new("key".into(), vec![0; 1 << 20].into(), 1);
        let answers = (0..99).map(|tag| (tag, Reply::Answer(Answer::Item(Some(item.clone())))));
        let written = Written {
            effects: [].into_iter().collect(),
            shard: ShardId(0),
            term: 1,
            leader: NodeId(1),
        };
        let mailbox = Mailbox::default();
        let replies = Vec::from_iter(answers.chain([(99, Reply::Written(written))]));
        mailbox.deliver(replies, &mut Post::default());

        let mut replies = Vec::new();
        while replies.len() < 100 {
            replies.extend(mailbox.collect().await);
        }
        assert_eq!(
            replies.iter().filter(|(_, reply)| matches!(reply, Reply::Answer(_))).count(),
            8
        );
        assert!(matches!(replies[98], (98, Reply::Failed(Error::Overloaded(Limit::Buffers)))));
        assert!(matches!(replies[99], (99, Reply::Written(_))));
    }
}
