//! Four nodes, the network between them, and everything that can be done to them.

use std::array::from_fn;
use std::collections::VecDeque;
use std::mem::take;

use crate::bugs::Bug;
use crate::checks::Env;
use crate::disk::Disk;
use crate::link::{Body, Frame};
use crate::log::{Entry, Membership, NODES, NodeId, REPLICAS, ReplicaId, Row, Set};
use crate::node::{Conditions, Event, Node};
use crate::ordinary_path::{Rejoin, Role};

/// Where there are two nodes, the first sends or leads.
#[derive(Clone, Copy, Debug)]
pub enum Action {
    Write(NodeId),
    Read(NodeId),
    OtherShards(NodeId),
    Deliver(NodeId, NodeId),
    DeliverAll(NodeId, NodeId),
    DropFrame(NodeId, NodeId),
    /// Any one of the frames on the node's catch-up connections.
    DeliverCatchUp(NodeId, usize),
    Sync(NodeId),
    Tick(NodeId),
    Campaign(NodeId),
    StepDown(NodeId),
    Checkpoint(NodeId),
    Evict(NodeId),
    CatchUp(NodeId, NodeId, usize),
    Snapshot(NodeId, NodeId),
    Reconfigure(NodeId, Change),
    Conditions(NodeId, Conditions),
    /// These nodes sync nothing during a `Run`.
    SlowDisks(Set),
    Reconnect(NodeId, NodeId),
    PowerLoss(NodeId),
    CopyDisk(NodeId),
    RestoreDisk,
    EmptyDisk(NodeId),
    /// A catch-up of so many entries, and its sync. The acknowledgement is left in flight.
    Feed(NodeId, NodeId, usize),
    /// Runs the two nodes until the first is elected, and no further.
    Elect(NodeId, NodeId),
    /// A few rounds of work among these nodes.
    Run(Set),
    /// Faults end for these nodes, which take so many frames in a turn. The shard must recover.
    Recover(Set, usize),
}

/// A leader in a joint configuration leaves it instead.
#[derive(Clone, Copy, Debug)]
pub enum Change {
    /// Promotes a learner and demotes this node's voter. With four voters, only demotes.
    Swap(NodeId),
    Promote,
    /// Adds a learner on a node that lacks a replica, or else removes the learner.
    Learner,
}

#[derive(Clone)]
pub struct Cluster {
    pub nodes: [Node; NODES],
    pub env: Env,
    /// By sender, then receiver.
    pub wires: [[VecDeque<Frame>; NODES]; NODES],
    pub slow_disks: Set,
    /// By receiver.
    catch_up: [Vec<(NodeId, Frame)>; NODES],
    /// What each disk replays to.
    on_disk: [Row; NODES],
    copy: Option<(NodeId, Disk)>,
    restored: Option<NodeId>,
    /// What the run's one restored or emptied disk had held. It still counts toward a majority.
    lost_disk: Option<Row>,
}

impl Cluster {
    /// Node 0 leads, nodes 1 and 2 vote, and node 3 is a learner.
    pub fn new() -> Cluster {
        let (members, voters) = (Set::ALL_NODES, Set::of(0..3));
        let membership = Membership { members, voters, old_voters: None, ever: members };
        let rows =
            from_fn(|id| Row { id, log: vec![Entry::default()], membership, ..Row::default() });
        let mut cluster = Cluster {
            nodes: rows.clone().map(|row| Node::start(row.id, Disk::holding(row.clone()), row)),
            env: Env::new(membership),
            wires: Default::default(),
            slow_disks: Set::default(),
            catch_up: Default::default(),
            on_disk: rows,
            copy: None,
            restored: None,
            lost_disk: None,
        };
        cluster.reconnect_all(members);
        cluster.push(0, Event::Campaign);
        (0..8).for_each(|_| cluster.round(members));
        assert!(cluster.nodes[0].may_use_fast_path(&cluster.env));
        cluster.env.counts = Default::default();
        cluster
    }

    /// Without `then_turn`, the node's next turn has this input along with later ones.
    pub fn act(&mut self, action: Action, then_turn: bool) {
        let affected = self.give_input(action);
        if let Some(n) = affected.filter(|_| then_turn) {
            self.turn(n);
        }
    }

    fn give_input(&mut self, action: Action) -> Option<NodeId> {
        match action {
            Action::Write(n) => self.nodes[n].inbox.writes += 1,
            Action::Read(n) => self.nodes[n].inbox.read = Some(self.env.shown),
            Action::OtherShards(n) => self.nodes[n].inbox.other_shards = true,
            Action::Deliver(from, n) => self.deliver(from, n),
            Action::DeliverAll(from, n) => {
                (0..self.wires[from][n].len()).for_each(|_| self.deliver(from, n))
            }
            Action::DropFrame(from, n) => drop(self.wires[from][n].pop_front()),
            Action::DeliverCatchUp(n, which) => self.deliver_catch_up(n, which),
            Action::Sync(n) => self.sync(n, 1),
            Action::Tick(n) => self.push(n, Event::Tick),
            Action::Campaign(n) => self.push(n, Event::Campaign),
            Action::StepDown(n) => self.push(n, Event::StepDown),
            Action::Checkpoint(n) => self.nodes[n].inbox.checkpoint = true,
            Action::Evict(n) => self.evict(n),
            Action::CatchUp(n, to, limit) => self.begin_catch_up(n, to, limit),
            Action::Snapshot(n, to) => self.push(n, Event::SendSnapshot(self.member_on(n, to)?)),
            Action::Reconfigure(n, change) => self.reconfigure(n, change),
            Action::Conditions(n, conditions) => self.nodes[n].conditions = conditions,
            Action::SlowDisks(nodes) => self.slow_disks = nodes,
            Action::Reconnect(a, b) => self.reconnect(a, b),
            Action::PowerLoss(n) => self.restart(n),
            Action::CopyDisk(n) => self.copy = Some((n, self.nodes[n].disk.clone())),
            Action::RestoreDisk => self.restore_disk(),
            Action::EmptyDisk(n) => self.empty_disk(n),
            Action::Feed(n, to, limit) => self.feed(n, to, limit),
            Action::Elect(n, voter) => self.elect(n, voter),
            Action::Run(nodes) => (0..3).for_each(|_| self.round(nodes)),
            Action::Recover(nodes, frames) => self.check_recovery(nodes, frames),
        }
        use Action::*;
        match action {
            Write(n)
            | Read(n)
            | OtherShards(n)
            | Sync(n)
            | Tick(n)
            | Campaign(n)
            | StepDown(n)
            | Checkpoint(n)
            | Deliver(_, n)
            | DeliverAll(_, n)
            | DeliverCatchUp(n, _)
            | CatchUp(n, ..)
            | Snapshot(n, _)
            | Reconfigure(n, _) => Some(n),
            _ => None,
        }
    }

    pub fn push(&mut self, n: NodeId, event: Event) {
        self.nodes[n].inbox.events.push(event);
    }

    fn turn(&mut self, n: NodeId) {
        if self.env.failure.is_some() {
            return;
        }
        let node = &mut self.nodes[n];
        let before = (node.row.commit, node.row.term, node.leads(), node.inbox.checkpoint);
        node.turn(&mut self.env);
        for to in Set::ALL_NODES.without(n).iter() {
            self.wires[n][to].extend(node.take_frame(to));
            for frame in take(&mut node.links[to].catch_up) {
                let in_flight = self.catch_up[to].iter().filter(|it| it.0 == n).count();
                if node.links[to].is_up && in_flight < 4 {
                    self.catch_up[to].push((n, frame));
                }
            }
        }
        if before.3 {
            self.replay(n);
        } else if before != (node.row.commit, node.row.term, node.leads(), false) {
            self.check();
        }
    }

    /// Each of `nodes` takes what the others had sent it, has a turn, syncs, and has another.
    pub fn round(&mut self, nodes: Set) {
        self.round_with_turns(nodes, nodes);
    }

    pub fn round_with_turns(&mut self, nodes: Set, turns: Set) {
        let sent: [[usize; NODES]; NODES] = from_fn(|a| from_fn(|b| self.wires[a][b].len()));
        for n in turns.iter() {
            nodes.iter().for_each(|from| (0..sent[from][n]).for_each(|_| self.deliver(from, n)));
            while let Some(which) = self.catch_up[n].iter().position(|it| nodes.has(it.0)) {
                self.deliver_catch_up(n, which);
            }
            self.turn(n);
            let disk = &self.nodes[n].disk;
            if !self.slow_disks.has(n) && disk.synced < disk.batches.len() {
                self.sync(n, disk.batches.len());
                self.turn(n);
            }
        }
    }

    fn elect(&mut self, n: NodeId, voter: NodeId) {
        self.push(n, Event::StepDown);
        for round in 0..12 {
            if round % 4 == 0 {
                self.push(n, Event::Campaign);
            }
            self.round(Set::of([n, voter]));
            if self.nodes[n].leads() {
                // Its first entry does not reach the voter.
                return self.wires[n][voter].clear();
            }
        }
    }

    fn check(&mut self) {
        self.env.check_disks(self.on_disk.iter().chain(&self.lost_disk));
        for node in self.nodes.iter().filter(|node| node.leads()) {
            self.env.check_leader(&node.row);
        }
    }
}

// The network.
impl Cluster {
    fn deliver(&mut self, from: NodeId, n: NodeId) {
        if let Some(frame) = self.wires[from][n].pop_front()
            && self.nodes[n].links[from].is_up
        {
            self.nodes[n].inbox.frames.push((from, frame));
        }
    }

    fn deliver_catch_up(&mut self, n: NodeId, which: usize) {
        let Some(which) = which.checked_rem(self.catch_up[n].len()) else { return };
        let (from, frame) = self.catch_up[n].remove(which);
        if self.nodes[n].links[from].is_up {
            self.nodes[n].inbox.frames.push((from, frame));
        }
    }

    fn reconnect(&mut self, a: NodeId, b: NodeId) {
        for (n, peer) in [(a, b), (b, a)] {
            self.wires[peer][n].clear();
            self.nodes[n].begin_session(peer, &self.env);
            // Raft must bear any delay, so old catch-up stays in flight as ordinary appends.
            for (from, frame) in &mut self.catch_up[n] {
                let ends = *from == peer && !self.env.has(Bug::CatchUpOutlivesSession);
                if let Some(old) = frame.multi_append.take_if(|_| ends) {
                    let appends = old.appends.into_iter();
                    frame.messages.extend(appends.map(|it| (it.header, Body::Append(it.append))));
                }
            }
        }
    }

    pub fn reconnect_all(&mut self, nodes: Set) {
        for (a, b) in nodes.iter().flat_map(|a| nodes.without(a).iter().map(move |b| (a, b))) {
            if !self.nodes[a].links[b].is_up {
                self.reconnect(a, b);
            }
        }
    }

    fn member_on(&self, leader: NodeId, node: NodeId) -> Option<ReplicaId> {
        self.nodes[leader].row.others().filter(|id| id % NODES == node).last()
    }

    fn begin_catch_up(&mut self, n: NodeId, node: NodeId, limit: usize) {
        let Some(to) = self.member_on(n, node) else { return };
        let (own, theirs) = (&self.nodes[n].row, &self.nodes[node].row);
        let first = own.log.iter().zip(&theirs.log).take_while(|(a, b)| a == b).count();
        self.push(n, Event::CatchUp { to, first: first.min(own.last()), limit });
    }

    fn feed(&mut self, n: NodeId, to: NodeId, limit: usize) {
        self.catch_up[to].clear();
        // The second of these finds a follower that knows its leader.
        for limit in [1, limit] {
            self.begin_catch_up(n, to, limit);
            self.turn(n);
            self.deliver_catch_up(to, 0);
            self.turn(to);
        }
        self.sync(to, self.nodes[to].disk.batches.len());
        self.turn(to);
    }
}

// Disks.
impl Cluster {
    fn sync(&mut self, n: NodeId, batches: usize) {
        let disk = &mut self.nodes[n].disk;
        if disk.synced < disk.batches.len() {
            disk.synced = disk.batches.len().min(disk.synced + batches);
            self.replay(n);
        }
    }

    fn replay(&mut self, n: NodeId) {
        let replayed = self.nodes[n].disk.replay();
        self.env.check(replayed.is_some(), "replay fails");
        if let Some(row) = replayed {
            self.on_disk[n] = row;
            self.check();
        }
    }

    fn evict(&mut self, n: NodeId) {
        let Node { row, durable, .. } = &mut self.nodes[n];
        row.evicted = row.evicted.max(row.applied.min(*durable));
    }

    fn restart(&mut self, n: NodeId) {
        self.nodes[n] = Node::start(n, take(&mut self.nodes[n].disk), self.on_disk[n].clone());
        self.nodes[n].rejoin = (self.restored == Some(n)).then(|| Rejoin::asking(0));
    }

    fn restore_disk(&mut self) {
        if let Some((n, disk)) = self.copy.take_if(|_| self.lost_disk.is_none()) {
            self.restored = Some(n);
            self.replace_disk(n, disk);
        }
    }

    fn empty_disk(&mut self, n: NodeId) {
        if self.lost_disk.is_none() {
            self.replace_disk(n, Disk::holding(Row::tombstone(self.nodes[n].row.id)));
        }
    }

    fn replace_disk(&mut self, n: NodeId, disk: Disk) {
        self.lost_disk = Some(self.on_disk[n].clone());
        self.nodes[n].disk = disk;
        self.replay(n);
        self.restart(n);
    }
}

// Membership.
impl Cluster {
    /// Whether the replica was on a disk that has been emptied.
    pub fn is_lost(&self, id: ReplicaId) -> bool {
        self.restored.is_none() && self.lost_disk.as_ref().is_some_and(|row| row.id == id)
    }

    pub fn reconfigure(&mut self, n: NodeId, change: Change) {
        let node = &self.nodes[n];
        let is_queued = node.inbox.events.iter().any(|it| matches!(it, Event::Reconfigure(_)));
        if node.may_change_membership() && !is_queued {
            let event = self.next_membership(n, change).map(Event::Reconfigure);
            self.nodes[n].inbox.events.extend(event);
        }
    }

    fn next_membership(&self, n: NodeId, change: Change) -> Option<Membership> {
        let Node { row, role: Role::Leader(leader), .. } = &self.nodes[n] else { return None };
        let now @ Membership { members, voters, old_voters, ever } = row.membership;
        if old_voters.is_some() {
            // As in the host, an outgoing leader leaves that to its successor.
            return voters.has(row.id).then_some(Membership { old_voters: None, ..now });
        }
        let learners = || members.iter().filter(|&id| !voters.has(id));
        let promoted = learners().filter(|&id| leader.progress[id].matched > 0).last();
        let joint = |next| Some(Membership { voters: next, old_voters: Some(voters), ..now });
        match change {
            Change::Swap(node) => {
                let rest = voters.without(voters.iter().find(|id| id % NODES == node)?);
                joint(if rest.count() == 3 { rest } else { rest.with(promoted?) })
            }
            Change::Promote if voters.count() == 3 => joint(voters.with(promoted?)),
            Change::Promote => None,
            Change::Learner => {
                let holds = |node| members.iter().any(|id| id % NODES == node && !self.is_lost(id));
                let Some(node) = (0..NODES).find(|&node| !holds(node)) else {
                    return Some(Membership {
                        members: members.without(learners().next()?),
                        ..now
                    });
                };
                let id = (node..REPLICAS).step_by(NODES).find(|&id| !ever.has(id))?;
                Some(Membership { members: members.with(id), ever: ever.with(id), ..now })
            }
        }
    }
}
