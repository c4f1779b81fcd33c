//! All that a member needs of its node and of the cluster. A model stands in for both in its tests.

use std::sync::Arc;
use std::task::{self, Poll};

use bytes::Bytes;
use flotilla_client::{ChangeBatch, Changes, Client};
use flotilla_multiraft::admission::Permit;
use flotilla_proto::v1::GroupDefinition;
use flotilla_security::Role;
use flotilla_types::feed::Change;
use flotilla_types::{
    ClusterId, Error, Guard, Item, Mutation, NodeId, RequestId, Write, prefix_end,
};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::Caller;
use super::store::{Positions, Store, are_too_many};

pub trait Partitions {
    fn cluster(&self) -> ClusterId;

    fn shard_count(&self) -> u32;

    async fn get(&self, partition: Bytes, key: Bytes) -> Result<Option<Item>, Error>;

    /// It may end early once the items [are too many](are_too_many).
    async fn scan(&self, partition: Bytes, prefix: &'static str) -> Result<Vec<Item>, Error>;

    /// Returns the version of the first mutation.
    async fn write(
        &self,
        partition: Bytes,
        guards: Vec<Guard>,
        mutations: Vec<Mutation>,
    ) -> Result<u64, Error>;
}

pub trait Node {
    type Partitions: Partitions;
    type Feed: Feed;

    fn id(&self) -> NodeId;

    /// Whether the worker may still read the group's prefix.
    fn check_rights(&self, prefix: &[u8]) -> Result<(), Error>;

    /// Whether a batch may wait here for the worker.
    fn check_room(&self, changes: &[Change]) -> Result<(), Error>;

    /// Of the slices that are the member's own, from these positions.
    fn feed(
        &self,
        store: &Store<Self::Partitions>,
        definition: &GroupDefinition,
        is_own: impl Fn(u32) -> bool,
        positions: Positions,
        page_bytes: u32,
    ) -> Self::Feed;
}

pub trait Feed {
    fn poll_next(&mut self, task: &mut task::Context) -> Poll<Result<ChangeBatch, Error>>;

    /// The batches so far have had every change from before about then.
    fn drained_at(&self) -> Option<Instant>;

    /// Whether it awaits a reply in place of one that was thrown away.
    fn is_reading_again(&self) -> bool;
}

impl Partitions for Arc<Client> {
    fn cluster(&self) -> ClusterId {
        Client::cluster(self)
    }

    fn shard_count(&self) -> u32 {
        self.routes().shard_count()
    }

    async fn get(&self, partition: Bytes, key: Bytes) -> Result<Option<Item>, Error> {
        Client::get(self, partition, key).await
    }

    async fn scan(&self, partition: Bytes, prefix: &'static str) -> Result<Vec<Item>, Error> {
        let (mut items, mut next) = (Vec::new(), Some(Bytes::from(prefix)));
        while let Some(start) = next.filter(|_| !are_too_many(&items)) {
            let end = prefix_end(prefix.as_bytes());
            let page = Client::scan(self, partition.clone(), start, end, 0).await?;
            items.extend(page.items);
            next = page.next;
        }
        Ok(items)
    }

    async fn write(
        &self,
        partition: Bytes,
        guards: Vec<Guard>,
        mutations: Vec<Mutation>,
    ) -> Result<u64, Error> {
        let mut write =
            Write { id: RequestId::generate(), partition, guards, mutations: mutations.into() };
        Ok(self.write_or_redate(&mut write).await?.effects[0].version)
    }
}

/// This node, as it serves one member's call.
pub struct Serving<'a> {
    pub caller: &'a Caller,
    pub buffers: Permit,
    pub _listing: AbortOnDropHandle<()>,
}

impl Node for Serving<'_> {
    type Partitions = Arc<Client>;
    type Feed = Changes;

    fn id(&self) -> NodeId {
        self.caller.membership.node
    }

    fn check_rights(&self, prefix: &[u8]) -> Result<(), Error> {
        self.caller.check(Role::Read, prefix)
    }

    fn check_room(&self, changes: &[Change]) -> Result<(), Error> {
        crate::feed::check_room(changes, &self.buffers)
    }

    fn feed(
        &self,
        store: &Store,
        definition: &GroupDefinition,
        is_own: impl Fn(u32) -> bool,
        positions: Positions,
        page_bytes: u32,
    ) -> Changes {
        store.feed(definition, is_own, positions, page_bytes, self.caller)
    }
}

impl Feed for Changes {
    fn poll_next(&mut self, task: &mut task::Context) -> Poll<Result<ChangeBatch, Error>> {
        Changes::poll_next(self, task)
    }

    fn drained_at(&self) -> Option<Instant> {
        Changes::drained_at(self)
    }

    fn is_reading_again(&self) -> bool {
        Changes::is_reading_again(self)
    }
}
