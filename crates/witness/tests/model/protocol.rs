//! What the cluster can do next, and what must always be true.

use flotilla_types::BatchNo;
use flotilla_witness::BootId;
use stateright::{Model, Property};

use crate::cluster::*;

/// What goes wrong, besides partitions and power losses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    /// B comes back empty.
    Wipe,
    /// B is restored, and a tripwire or the operator calls for strict rejoin.
    NoticedRestore,
    /// B is restored block by block.
    SilentRestore,
    /// The same, with a stamp file on another disk.
    SilentRestoreWithStampFile,
    /// All three directories are moved, intact, which fires every tripwire.
    MoveAll,
}

/// The parts of the protocol, so that each can be taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AnEmptyDiskIsANewLife,
    StampsNameOnlySyncedBatches,
    StampsNameTheirBoot,
    TheGateWaitsAtStart,
    EveryLinkIsChecked,
    AGreetingDropsOlderFrames,
    TheStampFileIsSyncedFirst,
    RejoinHearsBothPeers,
    RejoinAsksOnceBothAreLinked,
    RejoinAdoptsTheirTerm,
    RejoinGivesUpItsVote,
    RejoinVotesOnlyForTheBestLog,
    RejoinSurvivesARestart,
    ReportsAreSyncedFirst,
}

#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    pub fault: Fault,
    pub without: Option<Rule>,
    pub terms: u8,
    pub power_losses: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign(usize),
    /// `heard`: whether the reply arrives.
    AskVote {
        from: usize,
        to: usize,
        heard: bool,
    },
    Append {
        from: usize,
        to: usize,
    },
    Sync(usize),
    DeliverReply,
    Beat(usize),
    Greet(usize),
    Report {
        from: usize,
        to: usize,
    },
    /// `forgets`: the node had not yet synced what it witnessed.
    PowerLoss {
        node: usize,
        forgets: bool,
    },
    Copy,
    Restore {
        reachable: [bool; 3],
    },
    Wipe,
    MoveAll,
}

impl Protocol {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn linked(&self, s: &Cluster, x: usize, y: usize) -> bool {
        let Some(witness) = witness_between(x, y) else { return true };
        let open = !self.has(Rule::TheGateWaitsAtStart) || s.witnesses.iter().all(|w| !w.awaited);
        let checked = s.witnesses[witness].greeted || !self.has(Rule::EveryLinkIsChecked);
        open && checked && !s.convicted
    }

    fn takes_part(&self, node: &Node) -> bool {
        let needed = if self.has(Rule::RejoinHearsBothPeers) { 2 } else { 1 };
        node.rejoin.is_none_or(|rejoin| rejoin.reported.iter().filter(|&&r| r).count() >= needed)
    }

    fn would_vote_for(&self, node: &Node, log: Log) -> bool {
        let rejoin = node.rejoin.filter(|_| self.has(Rule::RejoinVotesOnlyForTheBestLog));
        log.last_term() >= node.disk.log.last_term().max(rejoin.map_or(0, |rejoin| rejoin.floor))
    }

    fn evidence(&self, s: &Cluster) -> Evidence {
        let mut stamp = s.batches.boots.stamp(s.batches.synced);
        let writing = s.nodes[B].log() != s.nodes[B].disk.log;
        if writing && !self.has(Rule::StampsNameOnlySyncedBatches) {
            stamp.batch = stamp.batch.next();
        }
        let newer_than_copy =
            matches!(&s.backup, Backup::Taken { batches, .. } if *batches != s.batches);
        Evidence { stamp, newer_than_copy }
    }

    /// A frame goes from `from` to `to`. Returns whether Raft acts on it.
    fn send(&self, s: &mut Cluster, from: usize, to: usize) -> bool {
        if from == B {
            let evidence = self.evidence(s);
            hold(s, to, evidence);
        }
        self.takes_part(&s.nodes[to]) && s.nodes[from].disk.term >= s.nodes[to].disk.term
    }

    fn reply(&self, s: &mut Cluster, from: usize, to: usize, reply: Reply) {
        if from == B {
            let term = s.nodes[B].disk.term;
            s.in_flight = Some(InFlight { to, term, reply, evidence: self.evidence(s) });
        } else {
            on_reply(s, from, to, reply);
        }
    }

    fn campaign(&self, s: &mut Cluster, id: usize) -> Option<()> {
        let node = s.nodes[id];
        let allowed = self.takes_part(&node) && self.would_vote_for(&node, node.disk.log);
        (allowed && node.disk.term < self.terms).then(|| {
            write(s, id, Durable { term: node.disk.term + 1, vote: Some(id as u8), ..node.disk });
            s.nodes[id].role = Role::Candidate;
        })
    }

    fn ask_vote(&self, s: &mut Cluster, from: usize, to: usize, heard: bool) -> Option<()> {
        self.send(s, from, to).then_some(())?;
        let candidate = s.nodes[from].disk;
        let mut disk = in_term(&mut s.nodes[to], candidate.term);
        let grants = disk.vote.is_none_or(|vote| vote == from as u8)
            && self.would_vote_for(&s.nodes[to], candidate.log);
        if grants {
            disk.vote = Some(from as u8);
        }
        write(s, to, disk);
        if grants && heard {
            self.reply(s, to, from, Reply::Vote);
        }
        Some(())
    }

    fn append(&self, s: &mut Cluster, from: usize, to: usize) -> Option<()> {
        self.send(s, from, to).then_some(())?;
        let leader = s.nodes[from];
        let disk = in_term(&mut s.nodes[to], leader.disk.term);
        s.nodes[to].role = Role::Follower;
        write(s, to, Durable { log: leader.log(), ..disk });
        self.reply(s, to, from, Reply::Ack);
        Some(())
    }

    fn greet(&self, s: &mut Cluster, witness: usize) {
        let Witness { held, .. } = s.witnesses[witness];
        let honoured = match self.has(Rule::StampsNameTheirBoot) {
            true => s.batches.boots.honours(held.stamp, s.batches.synced),
            false => held.stamp.batch <= s.batches.synced,
        };
        s.witnesses[witness] = Witness { held, greeted: true, awaited: false };
        if self.has(Rule::AGreetingDropsOlderFrames) {
            s.in_flight.take_if(|frame| frame.to == witness);
        }
        if !honoured {
            convict(s);
        }
    }

    fn report(&self, s: &mut Cluster, from: usize, to: usize) -> Option<()> {
        let peer = s.nodes[from];
        let mut rejoin = s.nodes[to].rejoin.filter(|rejoin| !rejoin.reported[from])?;
        (peer.log() == peer.disk.log || !self.has(Rule::ReportsAreSyncedFirst)).then_some(())?;
        let both_linked = NODES.into_iter().all(|peer| peer == to || self.linked(s, peer, to));
        let impatient = [Rule::RejoinAsksOnceBothAreLinked, Rule::RejoinHearsBothPeers];
        (both_linked || !impatient.into_iter().all(|rule| self.has(rule))).then_some(())?;
        self.send(s, from, to);
        rejoin.reported[from] = true;
        rejoin.floor = rejoin.floor.max(peer.log().last_term());
        s.nodes[to].rejoin = Some(rejoin);
        if self.has(Rule::RejoinAdoptsTheirTerm) {
            let mut disk = in_term(&mut s.nodes[to], peer.disk.term);
            if self.has(Rule::RejoinGivesUpItsVote) {
                disk.vote.get_or_insert(to as u8);
            }
            write(s, to, disk);
        }
        Some(())
    }

    fn restart(&self, s: &mut Cluster, id: usize) {
        let node = &mut s.nodes[id];
        node.role = Role::Follower;
        let still_rejoining = node.rejoin.is_some() && self.has(Rule::RejoinSurvivesARestart);
        node.rejoin = still_rejoining.then(Rejoin::default);
        s.in_flight.take_if(|frame| frame.to == id);
        for witness in WITNESSES.into_iter().filter(|&witness| id == witness || id == B) {
            s.witnesses[witness].greeted = false;
        }
        if id == B {
            s.boot = BootId(s.boot.0 + 1);
        }
    }

    fn power_loss(&self, s: &mut Cluster, id: usize, forgets: bool) {
        s.power_losses += 1;
        self.restart(s, id);
        if forgets {
            s.witnesses[id].held = Evidence::default();
            s.history.undetectable |= s.witnesses[id].awaited && !exposed(s);
        }
    }

    fn restore(&self, s: &mut Cluster, reachable: [bool; 3]) -> Option<()> {
        let Backup::Taken { disk, batches } = std::mem::replace(&mut s.backup, Backup::Restored)
        else {
            return None;
        };
        (batches != s.batches).then_some(())?;
        let lag = u64::from(!self.has(Rule::TheStampFileIsSyncedFirst));
        let stamp_file = BatchNo(s.batches.synced.0 - lag);
        (s.nodes[B].disk, s.batches) = (disk, batches);
        self.restart(s, B);
        match self.fault {
            Fault::NoticedRestore => s.nodes[B].rejoin = Some(Rejoin::default()),
            Fault::SilentRestoreWithStampFile if s.batches.synced < stamp_file => convict(s),
            Fault::SilentRestore => {
                WITNESSES.into_iter().for_each(|w| s.witnesses[w].awaited = reachable[w]);
                s.history.undetectable = !exposed(s);
            }
            _ => {}
        }
        Some(())
    }

    fn wipe(&self, s: &mut Cluster) {
        s.backup = Backup::Restored;
        (s.nodes[B].disk, s.batches) = Default::default();
        self.restart(s, B);
        if self.has(Rule::AnEmptyDiskIsANewLife) {
            convict(s);
        }
    }

    fn move_all(&self, s: &mut Cluster) {
        s.backup = Backup::Restored;
        for id in NODES {
            self.restart(s, id);
            s.nodes[id].rejoin = Some(Rejoin::default());
        }
    }

    fn fault_actions(&self, s: &Cluster, actions: &mut Vec<Action>) {
        let restore = |a, c| Action::Restore { reachable: [a, false, c] };
        match (self.fault, &s.backup) {
            (Fault::None, _) | (_, Backup::Restored) => {}
            (Fault::Wipe, _) => actions.push(Action::Wipe),
            (Fault::MoveAll, _) => actions.push(Action::MoveAll),
            (_, Backup::NotTaken) => actions.push(Action::Copy),
            // A and C are alike, so one case of a single reachable witness is enough.
            (Fault::SilentRestore, _) => {
                actions.extend([restore(false, true), restore(true, true)]);
            }
            _ => actions.push(restore(false, false)),
        }
        if s.power_losses < self.power_losses {
            actions.extend(NODES.map(|node| Action::PowerLoss { node, forgets: false }));
            actions.extend(WITNESSES.map(|node| Action::PowerLoss { node, forgets: true }));
        }
    }
}

fn witness_between(x: usize, y: usize) -> Option<usize> {
    (x == B).then_some(y).or((y == B).then_some(x))
}

/// Whether B's gate is waiting for a witness that truly knows better.
fn exposed(s: &Cluster) -> bool {
    s.witnesses.iter().any(|witness| witness.awaited && witness.held.newer_than_copy)
}

fn hold(s: &mut Cluster, witness: usize, evidence: Evidence) {
    let held = &mut s.witnesses[witness].held;
    if evidence.stamp.batch > held.stamp.batch {
        *held = evidence;
    }
}

fn convict(s: &mut Cluster) {
    s.convicted = true;
    (s.nodes[B], s.batches, s.witnesses, s.boot) = Default::default();
}

/// What the node's disk will hold once it has heard of `term`.
fn in_term(node: &mut Node, term: u8) -> Durable {
    if term <= node.disk.term {
        return node.disk;
    }
    let log = node.log();
    node.role = Role::Follower;
    Durable { term, vote: None, log }
}

fn write(s: &mut Cluster, id: usize, disk: Durable) {
    // To keep the model small, only the first batch after a boot or a copy gets a number.
    let first = s.batches.boots.stamp(s.batches.synced).boot != s.boot
        || matches!(&s.backup, Backup::Taken { batches, .. } if *batches == s.batches);
    if id == B && disk != s.nodes[B].disk && first {
        s.batches.sync_one(s.boot);
    }
    s.nodes[id].disk = disk;
}

fn on_reply(s: &mut Cluster, from: usize, to: usize, reply: Reply) {
    let node = &mut s.nodes[to];
    match (reply, &mut node.role) {
        (Reply::Vote, Role::Candidate) => {
            node.role = Role::Leader { synced: false, acked: [false; 3] };
            s.history.elect(node.disk.term);
        }
        (Reply::Ack, Role::Leader { acked, .. }) => acked[from] = true,
        _ => {}
    }
}

fn sync(s: &mut Cluster, id: usize) -> Option<()> {
    let node = s.nodes[id];
    let Role::Leader { synced: false, acked } = node.role else { return None };
    s.nodes[id].role = Role::Leader { synced: true, acked };
    write(s, id, Durable { log: node.log(), ..node.disk });
    Some(())
}

fn deliver(s: &mut Cluster) -> Option<()> {
    let frame = s.in_flight.take()?;
    hold(s, frame.to, frame.evidence);
    if frame.term == s.nodes[frame.to].disk.term {
        on_reply(s, B, frame.to, frame.reply);
    }
    Some(())
}

/// Acknowledges what a majority holds, and ends each strict rejoin that has caught up.
fn settle(s: &mut Cluster) {
    for node in &mut s.nodes {
        if let Role::Leader { synced, acked } = node.role
            && acked.iter().filter(|&&acked| acked).count() + usize::from(synced) >= 2
        {
            s.history.acknowledge(node.log());
        }
        node.rejoin.take_if(|rejoin| {
            rejoin.reported.iter().filter(|&&reported| reported).count() == 2
                && node.disk.log.last_term() >= rejoin.floor
        });
    }
}

impl Model for Protocol {
    type State = Cluster;
    type Action = Action;

    fn init_states(&self) -> Vec<Cluster> {
        let witnesses = [Witness { greeted: true, ..Witness::default() }; 3];
        vec![Cluster { boot: BootId(1), witnesses, ..Cluster::default() }]
    }

    fn actions(&self, s: &Cluster, actions: &mut Vec<Action>) {
        for from in NODES.into_iter().filter(|&from| from != B || !s.convicted) {
            actions.extend([Action::Campaign(from), Action::Sync(from)]);
            for to in NODES.into_iter().filter(|&to| to != from && self.linked(s, from, to)) {
                actions.push(Action::Report { from, to });
                actions.extend((from == B).then_some(Action::Beat(to)));
                match s.nodes[from].role {
                    Role::Follower => {}
                    Role::Candidate => {
                        actions.extend([true, to == B].map(|heard| Action::AskVote {
                            from,
                            to,
                            heard,
                        }));
                    }
                    Role::Leader { .. } => actions.push(Action::Append { from, to }),
                }
            }
        }
        actions.push(Action::DeliverReply);
        if !s.convicted {
            let strangers = WITNESSES.into_iter().filter(|&w| !s.witnesses[w].greeted);
            actions.extend(strangers.map(Action::Greet));
        }
        self.fault_actions(s, actions);
    }

    fn next_state(&self, last: &Cluster, action: Action) -> Option<Cluster> {
        let mut next = last.clone();
        let s = &mut next;
        match action {
            Action::Campaign(id) => self.campaign(s, id)?,
            Action::AskVote { from, to, heard } => self.ask_vote(s, from, to, heard)?,
            Action::Append { from, to } => self.append(s, from, to)?,
            Action::Sync(id) => sync(s, id)?,
            Action::DeliverReply => deliver(s)?,
            Action::Beat(to) => hold(s, to, self.evidence(last)),
            Action::Greet(witness) => self.greet(s, witness),
            Action::Report { from, to } => self.report(s, from, to)?,
            Action::PowerLoss { node, forgets } => self.power_loss(s, node, forgets),
            Action::Copy => {
                s.backup = Backup::Taken { disk: s.nodes[B].disk, batches: s.batches.clone() };
            }
            Action::Restore { reachable } => self.restore(s, reachable)?,
            Action::Wipe => self.wipe(s),
            Action::MoveAll => self.move_all(s),
        }
        settle(s);
        (next != *last).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(NO_LOST_WRITE, |_, s| {
                s.history.undetectable || !s.history.lost_a_write
            }),
            Property::<Self>::always(ONE_LEADER, |_, s| {
                s.history.undetectable || !s.history.two_leaders
            }),
            Property::<Self>::always(HONEST_DISKS_PASS, |protocol, s| {
                !s.convicted || (s.backup == Backup::Restored && protocol.fault != Fault::MoveAll)
            }),
            Property::<Self>::always(WITNESSES_PREVAIL, |protocol, s| {
                let fooled =
                    |w: usize| s.witnesses[w].held.newer_than_copy && protocol.linked(s, B, w);
                s.backup != Backup::Restored || !WITNESSES.into_iter().any(fooled)
            }),
            Property::<Self>::always(NOT_COUNTED, |protocol, s| {
                WITNESSES.into_iter().filter(|&w| protocol.linked(s, B, w)).all(|w| {
                    let (leader, disk) = (s.nodes[w], s.nodes[B].disk);
                    let counts_b = matches!(leader.role, Role::Leader { acked: [_, true, _], .. });
                    !counts_b || disk.term > leader.disk.term || disk.log == leader.log()
                })
            }),
            Property::<Self>::always(ELECTABLE, |protocol, s| {
                let wins = |log| s.nodes.iter().all(|node| protocol.would_vote_for(node, log));
                protocol.fault != Fault::MoveAll || s.nodes.iter().any(|node| wins(node.log()))
            }),
        ];
        if self.fault == Fault::SilentRestore {
            properties.push(Property::<Self>::sometimes(THE_CORNER, |_, s| {
                s.history.undetectable && s.history.lost_a_write
            }));
        }
        properties
    }
}

pub const NO_LOST_WRITE: &str = "no acknowledged write is lost";
pub const ONE_LEADER: &str = "a term has one leader";
pub const HONEST_DISKS_PASS: &str = "only a disk that lost something is convicted";
pub const WITNESSES_PREVAIL: &str = "a witness that knows better never deals with the old disk";
pub const NOT_COUNTED: &str = "no leader counts a linked follower for an entry that it lost";
pub const ELECTABLE: &str = "after a move, some log is good enough for everyone";
pub const THE_CORNER: &str = "a rollback that nobody reachable can expose loses a write";
