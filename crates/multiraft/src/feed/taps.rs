//! Which feeds are told of the changes of each shard that a worker leads.
//!
//! Invariant: a tap exists only while this node leads its shard. It is set at the moment of a page,
//! between two commands, so no change falls between the two. It outlasts its feeds until the shard's next change,
//! so that a consumer that hangs up amid the last trims can go on from there.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_shard::{Change, ChangeKind, ChangeLists, Shard, View};
use flotilla_types::feed::{GroupView, covers};
use flotilla_types::{Copier, Error, ShardId, ShardTime};
use smallvec::SmallVec;

use super::{Ask, Notice};
use crate::Map;
use crate::subscribe::{self, StreamId};

#[derive(Default)]
pub struct Taps {
    shards: Map<ShardId, Tap>,
    feeds: Map<StreamId, Feed>,
    copier: Copier,
}

struct Tap {
    streams: SmallVec<[StreamId; 2]>,
    /// No entry after this index has been a trim. After one, the next page sets it again.
    trimmed_by: Option<u64>,
    /// By then, every key with a TTL that a feed can have has expired. The shard's own figure also counts the leases
    /// of groups, which would have its keys swept for ever.
    ttls_end: ShardTime,
}

#[derive(Default)]
struct Feed {
    prefix: Bytes,
    group: Option<GroupView>,
    notices: Vec<(ShardId, Notice)>,
}

/// A leader that a majority has just confirmed.
#[derive(Clone, Copy)]
pub struct Confirmed<'a> {
    pub state: &'a Shard,
    pub applied: u64,
    pub view: &'a Arc<dyn View>,
}

impl Taps {
    #[inline]
    pub fn has(&self, shard: ShardId) -> bool {
        !self.shards.is_empty() && self.shards.contains_key(&shard)
    }

    pub fn open(&mut self, stream: StreamId) {
        self.feeds.entry(stream).or_default();
    }

    pub fn close(&mut self, stream: StreamId) {
        if self.feeds.remove(&stream).is_some() {
            self.shards.retain(|_, Tap { streams, trimmed_by, .. }| {
                streams.retain(|it| *it != stream);
                !streams.is_empty() || trimmed_by.is_some()
            });
        }
    }

    pub fn on_confirmed(
        &mut self,
        stream: StreamId,
        shard: ShardId,
        Ask { serial, page }: Ask,
        Confirmed { state, applied, view }: Confirmed,
        lists: &Arc<ChangeLists>,
    ) {
        let Some(feed) = self.feeds.get_mut(&stream) else { return };
        let walk = page.map(|mut page| {
            feed.prefix.clone_from(&page.prefix);
            feed.group.clone_from(&page.group);
            let trimmed_by =
                self.shards.get(&shard).and_then(|it| it.trimmed_by).unwrap_or(applied);
            page.position.skip_unchanged(state.standing(), trimmed_by, applied);
            let walk = state.walk(*page, lists, view)?;
            let tap = self.shards.entry(shard).or_insert_with(|| Tap {
                streams: SmallVec::new(),
                trimmed_by: None,
                ttls_end: state.standing().ttls_end(),
            });
            tap.streams.extend((!tap.streams.contains(&stream)).then_some(stream));
            tap.trimmed_by = Some(trimmed_by);
            Ok(Box::new(walk.with_ttls_ending(tap.ttls_end)))
        });
        let ttls_end = self.shards.get(&shard).map_or(ShardTime::NEVER, |it| it.ttls_end);
        let standing = state.standing().with_ttls_ending(ttls_end);
        let notice = match walk.transpose() {
            Ok(walk) => Notice::Confirmed { serial, standing, applied, walk },
            Err(error) => Notice::Failed { serial, error },
        };
        feed.notices.push((shard, notice));
    }

    pub fn on_failed(&mut self, stream: StreamId, shard: ShardId, ask: Ask, error: Error) {
        if let Some(feed) = self.feeds.get_mut(&stream) {
            feed.notices.push((shard, Notice::Failed { serial: ask.serial, error }));
        }
    }

    /// All feeds share one copy of its bytes.
    #[inline]
    pub fn on_change(&mut self, shard: ShardId, change: &Change) {
        let Some(tap) = self.shards.get_mut(&shard) else { return };
        if tap.streams.is_empty() {
            self.shards.remove(&shard);
            return;
        }
        tap.trimmed_by.take_if(|_| matches!(change.kind, ChangeKind::Trimmed { .. }));
        if let ChangeKind::Put { expiry, .. } = change.kind
            && expiry != ShardTime::NEVER
            && covers(&[], change.partition)
        {
            tap.ttls_end = tap.ttls_end.max(expiry);
        }
        let mut copy = None;
        for stream in &tap.streams {
            let feed = self.feeds.get_mut(stream).expect("a tap's feed is open");
            if covers(&feed.prefix, change.partition)
                && let Some(copy) = copy.get_or_insert_with(|| change.for_feed(&mut self.copier))
                && feed.group.as_ref().is_none_or(|it| it.has(copy))
            {
                feed.notices.push((shard, Notice::Changed(copy.clone(), change.stored())));
            }
        }
    }

    pub fn end_shard(&mut self, shard: ShardId, error: &Error) {
        for stream in self.shards.remove(&shard).into_iter().flat_map(|it| it.streams) {
            let feed = self.feeds.get_mut(&stream).expect("a tap's feed is open");
            feed.notices.push((shard, Notice::Ended(error.clone())));
        }
    }

    pub fn collect(&mut self, news: &mut Vec<(StreamId, Vec<subscribe::Notice>)>) {
        for (&stream, feed) in self.feeds.iter_mut().filter(|(_, it)| !it.notices.is_empty()) {
            let room = Vec::with_capacity(feed.notices.len().min(256));
            let notices = std::mem::replace(&mut feed.notices, room);
            news.push((stream, vec![subscribe::Notice::Feed(notices)]));
        }
    }
}
