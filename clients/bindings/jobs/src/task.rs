//! What a job asks for, in the client's own types.

use bytes::Bytes;
use flotilla_client::{
    Error, FeedCursor, FeedOptions, GroupOptions, Guard, Mutation, Query, RequestId, Slice,
    Subscription, Target, Write,
};
use flotilla_proto::prefix_end;

use crate::connect::Settings;

pub enum Task {
    Connect(Vec<String>, Settings),
    /// With whether its id was made here, and so may be replaced.
    Write((Write, bool)),
    WriteMany(Vec<(Write, bool)>),
    Read(Query),
    ReadMany(Vec<Query>),
    Subscribe(Subscription),
    Feed(FeedOptions),
    /// The next batch of the source that this job opened.
    Next(u32),
    /// Opens a source that is a member of this group.
    Join(String, GroupOptions),
    /// To the member that this job opened.
    Tell(u32, Word),
    Groups,
    /// With whether it is to start from now.
    ResetGroup(String, bool),
    DeleteGroup(String),
}

/// Jobs may run in any order, so a word about a batch has its number. It is void once a later batch has been taken.
#[derive(Clone, Copy)]
pub enum Word {
    Acknowledge(u32),
    Renew(u32),
    Leave,
}

/// A write, and whether its id was made here.
pub fn write(
    given: Option<RequestId>,
    partition: Bytes,
    guards: Vec<Guard>,
    mutations: Vec<Mutation>,
) -> (Write, bool) {
    let id = given.unwrap_or_else(RequestId::generate);
    (Write { id, partition, guards, mutations: mutations.into() }, given.is_none())
}

impl Task {
    /// Any other that fails after it has begun may have taken effect.
    pub fn only_reads(&self) -> bool {
        use Task::*;
        matches!(
            self,
            Connect(..)
                | Read(_)
                | ReadMany(_)
                | Subscribe(_)
                | Feed(_)
                | Next(_)
                | Join(..)
                | Groups
        )
    }

    pub fn follow(partition: Bytes, log: Bytes, from: u64, edits: bool) -> Task {
        let log = Subscription::log(partition, log, from);
        Task::Subscribe(Subscription { target: Target::Log { edits }, ..log })
    }

    pub fn watch(partition: Bytes, key: Bytes, is_prefix: bool) -> Task {
        let watch = if is_prefix { Subscription::prefix } else { Subscription::key };
        Task::Subscribe(watch(partition, key))
    }

    pub fn feed(
        cursor: Option<Bytes>,
        prefix: Bytes,
        (slice, slices): (u32, u32),
        awaits_expiry: bool,
    ) -> Result<Task, Error> {
        Ok(Task::Feed(FeedOptions {
            cursor: cursor.map(FeedCursor::from_bytes).transpose()?,
            prefix,
            slice: Slice::new(slice as usize, slices as usize)
                .ok_or_else(|| Error::Invalid("`slice` must be below `slices`".into()))?,
            awaits_expiry,
        }))
    }
}

/// The keys that have `prefix`, from `start` and before `end`.
pub fn scan(
    partition: Bytes,
    prefix: Bytes,
    (start, end): (Bytes, Option<Bytes>),
    reverse: bool,
    limit: u32,
) -> Query {
    let end = end.into_iter().chain(prefix_end(&prefix)).min();
    let start = start.max(prefix);
    match reverse {
        true => Query::ReverseScan { partition, start, end, limit },
        false => Query::Scan { partition, start, end, limit },
    }
}
