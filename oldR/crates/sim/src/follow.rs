//! `follow`, built as a front end builds it: watch the leader, read up to the present, and then pass on
//! the watched records that are newer. When the leader fails, begin again from the last position.

use bytes::Bytes;
use flotilla_multiraft::{Input, Operation, Reply, Request, Ticket};
use flotilla_types::{Answer, LogRange, Moment, NodeId, Query, Record};

use crate::check::{Followed, Stream};
use crate::clients::{Ask, Asker, Attempt};
use crate::coverage::Rare;
use crate::dice::{ms, secs};
use crate::sim::{Event, Sim};

/// The `caller` in the tickets of watches.
pub(crate) const WATCHER: u64 = 1;
/// The `tag` of watches that nobody waits for.
const ABANDONED: u64 = u64::MAX;

/// Its stream has the same index in the history.
pub(crate) struct Follower {
    next_position: u64,
    watch: Option<Watch>,
}

struct Watch {
    node: NodeId,
    tag: u64,
    /// The records watched while it still reads. `None` once it has caught up.
    backlog: Option<Vec<Record>>,
}

impl Sim {
    /// Follows a log from its start until the run ends.
    pub fn follow(&mut self, partition: Bytes, log: Bytes) {
        self.history.streams.push(Stream { partition, log, steps: Vec::new() });
        self.followers.push(Follower { next_position: 0, watch: None });
        self.reconnect_follower(self.followers.len() - 1);
    }

    /// Asks `node` for a watch, and gives it up before any answer.
    pub fn abandon_watch(&mut self, node: NodeId, partition: Bytes, log: Bytes) {
        let (shard, operation) = (self.shard_of(&partition), Operation::Watch { partition, log });
        let ticket = Ticket { caller: WATCHER, tag: ABANDONED };
        let request = Request { ticket, shard, deadline: Moment::NEVER, operation };
        self.give(node, Input::Request(request));
        self.give(node, Input::Unwatch { shard, ticket });
    }

    pub(crate) fn followers_are_live(&self) -> bool {
        self.followers
            .iter()
            .all(|follower| follower.watch.as_ref().is_some_and(|watch| watch.backlog.is_none()))
    }

    pub(crate) fn reconnect_follower(&mut self, follower: usize) {
        let Stream { partition, log, .. } = &self.history.streams[follower];
        let shard = self.shard_of(partition);
        let operation = Operation::Watch { partition: partition.clone(), log: log.clone() };
        let node = match self.leader(shard) {
            Some(leader) if self.dice.chance(0.7) => leader,
            _ => self.dice.pick(self.map.replicas(shard)),
        };
        if self.host(node).is_none() || self.machines[node].paused {
            return self.retry_follower(follower);
        }
        let tag = self.clients.next_serial();
        self.followers[follower].watch = Some(Watch { node, tag, backlog: Some(Vec::new()) });
        let deadline = self.host_clocks(node).moment + secs(1);
        let ticket = Ticket { caller: WATCHER, tag };
        self.give(node, Input::Request(Request { ticket, shard, deadline, operation }));
    }

    pub(crate) fn disconnect_followers(&mut self, node: NodeId) {
        for follower in 0..self.followers.len() {
            if self.followers[follower].watch.as_ref().is_some_and(|watch| watch.node == node) {
                self.retry_follower(follower);
            }
        }
    }

    fn retry_follower(&mut self, follower: usize) {
        let was_live =
            self.followers[follower].watch.take().is_some_and(|watch| watch.backlog.is_none());
        self.coverage.hit_if(was_live, Rare::FollowResumed);
        let pause = self.dice.span(ms(5), ms(400));
        self.agenda.after(pause, Event::Follow(follower));
    }

    /// Takes the replies to a watch, and to the reads that go with it.
    pub(crate) fn on_watch_reply(&mut self, tag: u64, reply: Reply) {
        assert!(tag != ABANDONED || !matches!(reply, Reply::Appended(_)), "a watch has leaked");
        let has_tag =
            |follower: &Follower| follower.watch.as_ref().is_some_and(|watch| watch.tag == tag);
        let Some(follower) = self.followers.iter().position(has_tag) else { return };
        let watch = self.followers[follower].watch.as_mut().expect("found by its watch");
        let node = watch.node;
        match reply {
            Reply::Watching => self.read_on(follower, node, tag),
            Reply::Appended(record) => match &mut watch.backlog {
                Some(backlog) => backlog.push(record),
                None => self.pass_on(follower, [record]),
            },
            Reply::Answer(Answer::Log(page)) => {
                let backlog = if page.more { None } else { watch.backlog.take() };
                self.history.streams[follower]
                    .steps
                    .extend(page.trimmed_before.map(Followed::TrimmedBefore));
                let next_position = &mut self.followers[follower].next_position;
                *next_position = page.trimmed_before.unwrap_or(0).max(*next_position);
                self.pass_on(follower, page.records);
                match backlog {
                    Some(backlog) => self.pass_on(follower, backlog),
                    None => self.read_on(follower, node, tag),
                }
            }
            Reply::Failed(_) => {
                let shard = self.shard_of(&self.history.streams[follower].partition);
                self.give(node, Input::Unwatch { shard, ticket: Ticket { caller: WATCHER, tag } });
                self.retry_follower(follower);
            }
            _ => panic!("node {node} answered a watch with {reply:?}"),
        }
    }

    fn read_on(&mut self, follower: usize, node: NodeId, watch: u64) {
        let Stream { partition, log, .. } = &self.history.streams[follower];
        let range = LogRange::From(self.followers[follower].next_position);
        let query = Query::Read { partition: partition.clone(), log: log.clone(), range, limit: 8 };
        let (asker, shard) = (Asker::Follower { watch }, self.shard_of(partition));
        self.admit(node, Attempt { asker, shard, ask: Ask::Read(query), timeout: secs(1) });
    }

    fn pass_on(&mut self, follower: usize, records: impl IntoIterator<Item = Record>) {
        for record in records {
            if record.position >= self.followers[follower].next_position {
                self.followers[follower].next_position = record.position + 1;
                self.history.streams[follower].steps.push(Followed::Record(record));
            }
        }
    }
}
