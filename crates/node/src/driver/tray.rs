//! Where the loops leave replies for one of the front end's threads, whichever of its connections they are for.
//!
//! A worker's turn leaves one [`Bundle`], so a reply costs no lock, allocation or wake-up of its own. Each
//! [mailbox](super::Mailbox) may have only a few kilobytes here, which its call has paid for. It keeps the rest itself.

use std::ops::Range;
use std::sync::Arc;
use std::task::Waker;

use flotilla_multiraft::Reply;
use flotilla_types::prefetch::prefetch_start;
use parking_lot::Mutex;

use crate::api::grpc::encoded_replies::EncodedReplies;

/// The processor fetches the rest of a longer parcel by itself.
const PREFETCHED_BYTES: usize = 512;
const USUAL_PARCEL_BYTES: usize = 256;
const MOST_EXPECTED_PARCELS: usize = 256;

/// Names one call of a thread. Neither a connection's serial nor a stream's id is used twice, so a late reply finds nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Address {
    pub serial: u64,
    /// Of the connection, in its thread's table.
    pub place: u32,
    pub stream: u32,
}

#[derive(Default)]
pub struct Tray(Mutex<(Vec<Bundle>, Option<Waker>)>);

#[derive(Default)]
pub struct Bundle {
    replies: EncodedReplies,
    labels: Vec<Label>,
}

struct Label {
    to: Address,
    tag: u64,
    count: usize,
    bytes: Range<usize>,
}

/// What one call has been sent.
pub struct Parcel<'a> {
    /// Of the first reply.
    pub tag: u64,
    /// 0 if the replies are in the call's mailbox instead.
    pub count: usize,
    /// As members of a `StreamReply`.
    pub replies: &'a [u8],
}

impl Tray {
    /// `waker` is woken by the next bundle.
    pub fn take(&self, waker: &Waker) -> Vec<Bundle> {
        let (bundles, collector) = &mut *self.0.lock();
        collector.get_or_insert_with(|| waker.clone()).clone_from(waker);
        std::mem::take(bundles)
    }
}

impl Bundle {
    /// Of each parcel in turn.
    pub fn addresses(&self) -> impl Iterator<Item = Address> {
        self.labels.iter().map(|label| label.to)
    }

    #[inline]
    pub fn parcel(&self, number: usize) -> (Address, Parcel<'_>) {
        let Label { to, tag, count, ref bytes } = self.labels[number];
        (to, Parcel { tag, count, replies: &self.replies.members()[bytes.clone()] })
    }

    pub fn prefetch(&self, number: usize) {
        let replies = self.parcel(number).1.replies;
        prefetch_start(replies, replies.len().min(PREFETCHED_BYTES));
    }

    /// With no `replies`, it only says that the mailbox has some.
    pub(super) fn add(
        &mut self,
        to: Address,
        tag: u64,
        replies: impl Iterator<Item = (u64, Reply)>,
    ) {
        let (start, count_before) = (self.replies.members().len(), self.replies.count());
        replies.for_each(|(tag, reply)| self.replies.push(tag, reply));
        let (bytes, count) =
            (start..self.replies.members().len(), self.replies.count() - count_before);
        self.labels.push(Label { to, tag, count, bytes });
    }
}

/// The bundles that one turn is making.
#[derive(Default)]
pub(super) struct Post(Vec<(Arc<Tray>, Bundle)>, usize);

impl Post {
    /// A bundle begins with room for a usual reply to each, since it would be copied as it grew.
    pub fn for_callers(callers: usize) -> Post {
        Post(Vec::new(), callers.min(MOST_EXPECTED_PARCELS))
    }

    pub fn bundle_for(&mut self, tray: &Arc<Tray>) -> &mut Bundle {
        let place = self.0.iter().position(|(known, _)| Arc::ptr_eq(known, tray));
        let place = place.unwrap_or_else(|| {
            let mut bundle = Bundle { labels: Vec::with_capacity(self.1), ..Bundle::default() };
            bundle.replies.reserve(self.1 * USUAL_PARCEL_BYTES);
            self.0.push((tray.clone(), bundle));
            self.0.len() - 1
        });
        &mut self.0[place].1
    }

    /// Returns whom to wake.
    pub fn send(self) -> impl Iterator<Item = Waker> {
        self.0.into_iter().filter_map(|(tray, bundle)| {
            let (bundles, collector) = &mut *tray.0.lock();
            bundles.push(bundle);
            collector.take()
        })
    }
}
