//! The calls that have been submitted and have not finished.

use std::collections::VecDeque;

use flotilla_proto::v1;
use flotilla_types::ShardId;
use tokio::time::Instant;

pub struct Call<T> {
    pub token: T,
    pub wire: v1::Call,
    pub shard: ShardId,
    pub deadline: Instant,
    pub connection: usize,
    /// The id of the gRPC call that has carried it to the node. Until then it cannot have taken effect.
    pub sent_on: Option<u32>,
    pub redirects: u8,
}

/// Tags are serial numbers, and all calls have the same timeout. So the oldest is the next to expire.
pub struct Pending<T> {
    /// By tag, from `first_tag` on. The first is never `None`.
    calls: VecDeque<Option<Box<Call<T>>>>,
    first_tag: u64,
    count: usize,
}

impl<T> Pending<T> {
    pub fn new() -> Pending<T> {
        Pending { calls: VecDeque::new(), first_tag: 1, count: 0 }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Gives the call its tag, and returns that.
    pub fn insert(&mut self, mut call: Call<T>) -> u64 {
        let tag = self.first_tag + self.calls.len() as u64;
        call.wire.tag = tag;
        self.calls.push_back(Some(Box::new(call)));
        self.count += 1;
        tag
    }

    pub fn get(&mut self, tag: u64) -> Option<&mut Call<T>> {
        self.calls.get_mut(tag.checked_sub(self.first_tag)? as usize)?.as_deref_mut()
    }

    pub fn remove(&mut self, tag: u64) -> Option<Box<Call<T>>> {
        let call = self.calls.get_mut(tag.checked_sub(self.first_tag)? as usize)?.take()?;
        self.count -= 1;
        while self.calls.pop_front_if(|it| it.is_none()).is_some() {
            self.first_tag += 1;
        }
        Some(call)
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Call<T>> {
        self.calls.iter().filter_map(Option::as_deref)
    }
}
