//! Which peers a node may deal with, and whether its own disk is an old copy. It has no clock and
//! does no I/O, so `tests/model` runs it as it is.
//!
//! A session opens in three steps, each way:
//!
//! 1. A node *greets* its peer with its stamp of the peer's disk.
//! 2. It *cross-checks* the peer with its other neighbours, and greets it again with their stamps.
//! 3. The peer says that its disk has *honoured* them all, or else is convicted.
//!
//! Until then no Raft frame passes. After a start no peer passes its cross-check until every
//! neighbour has greeted us or a second is up, so that two stale replicas cannot outrun a witness.
//!
//! A frame's stamp is held before the frame is acted on. So a leader that has counted a follower
//! for an entry can always convict a disk that has lost it. So are the [fences](crate::fences) that come with it.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_types::{BatchNo, Incarnation, NodeId};

use crate::boots::Marks;
use crate::cross_check::CrossCheck;
use crate::fences::{Fence, FenceNo, Fences};
use crate::message::{CheckNo, FenceNews, Greeting, Message, OtherProcess, Query, Reply};
use crate::{BootId, Stamp, Testimony};

/// How long a node waits for a witness. It is counted in rounds, so that a paused process does not
/// sleep through it.
pub const PATIENCE_ROUNDS: u8 = 8;

/// Proof that this node's disk has lost something that it once promised to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[error("node {witness} saw this disk hold {promised}, which it has lost: it is an old copy")]
pub struct Conviction {
    pub witness: NodeId,
    pub promised: Stamp,
}

/// The process that claims here to be `node` is kept out, because `witness` hears another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Duplicate {
    pub node: NodeId,
    pub witness: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RollbackCheck {
    testimony: Testimony,
    boot: BootId,
    /// See [`Greeting::predecessor`].
    pub predecessor: BootId,
    pub(crate) marks: Marks,
    /// The log ended here at the start, so the next batch is this boot's first.
    recovered: BatchNo,
    synced: BatchNo,
    /// A peer that has said nothing for this many rounds is no longer heard.
    silence_rounds: u32,
    sessions: BTreeMap<NodeId, Session>,
    /// For each peer that was admitted and is no longer, how far our log was synced at the end.
    last_told: BTreeMap<NodeId, BatchNo>,
    /// The neighbours that have not greeted this boot, once it is known who they are.
    awaited: Option<BTreeSet<NodeId>>,
    rounds_left: u8,
    /// Something has changed that [`Self::poll`] must look at. Ordinary frames never set it.
    is_stale: bool,
    outbox: Vec<(NodeId, Message)>,
    conviction: Option<Conviction>,
    /// This node's id, once the version in force has fences.
    fences_as: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Session {
    incarnation: Incarnation,
    /// Known once the peer has greeted us.
    boot: Option<BootId>,
    predecessor: BootId,
    rounds_until_silent: u32,
    cross_check: CrossCheck,
    greeting_due: bool,
    /// The latest cross-check whose stamps the peer has honoured.
    peer_honoured: Option<CheckNo>,
    /// We have passed the peer's cross-check, and honoured its stamps.
    we_honoured: bool,
    /// The host has been told of the session.
    admitted: bool,
    /// The peer has our fences up to this one.
    fences_told: FenceNo,
    /// We have the peer's up to this one, and have yet to say so. Otherwise zero.
    fences_heard: FenceNo,
}

impl Session {
    fn is_heard(&self) -> bool {
        self.rounds_until_silent > 0
    }

    /// Whether the peer has shown that it is neither an old copy nor a second one.
    fn is_trusted(&self) -> bool {
        self.peer_honoured.is_some() && self.peer_honoured == self.cross_check.passed()
    }

    /// The fences of the peer's own disk are left out, since a greeting shows it those.
    fn untold<'a>(&self, peer: NodeId, fences: &'a Fences) -> impl Iterator<Item = &'a Fence> {
        let disk = (peer, self.incarnation);
        fences.after(self.fences_told).filter(move |it| (it.node, it.incarnation) != disk)
    }
}

impl RollbackCheck {
    /// `last` is where the recovered log ends. All of it must be durable.
    pub fn new(testimony: Testimony, boot: BootId, last: BatchNo, silence_rounds: u32) -> Self {
        RollbackCheck {
            testimony,
            boot,
            predecessor: BootId::default(),
            marks: Marks::default(),
            recovered: last,
            synced: last,
            silence_rounds,
            sessions: BTreeMap::new(),
            last_told: BTreeMap::new(),
            awaited: None,
            rounds_left: PATIENCE_ROUNDS,
            is_stale: false,
            outbox: Vec::new(),
            conviction: None,
            fences_as: None,
        }
    }

    /// Names the neighbours to hear from before anyone is admitted. Only the first call counts.
    pub fn await_neighbours(&mut self, neighbours: impl IntoIterator<Item = NodeId>) {
        if self.awaited.is_none() {
            let is_unheard = |peer: &_| self.sessions.get(peer).is_none_or(|it| it.boot.is_none());
            self.awaited = Some(neighbours.into_iter().filter(is_unheard).collect());
            self.is_stale = true;
        }
    }

    /// No earlier session had this `number`, and none of their messages may be given after this.
    pub fn link_up(&mut self, peer: NodeId, incarnation: Incarnation, number: u64) {
        self.link_down(peer);
        let session = Session {
            incarnation,
            boot: None,
            predecessor: BootId::default(),
            rounds_until_silent: self.silence_rounds,
            cross_check: CrossCheck::new(CheckNo { session: number, restarts: 0 }),
            greeting_due: true,
            peer_honoured: None,
            we_honoured: false,
            admitted: false,
            fences_told: FenceNo(0),
            fences_heard: FenceNo(0),
        };
        self.sessions.insert(peer, session);
    }

    pub fn link_down(&mut self, peer: NodeId) {
        if self.sessions.remove(&peer).is_some_and(|session| session.admitted) {
            self.last_told.insert(peer, self.synced);
        }
        self.outbox.retain(|(to, _)| *to != peer);
        self.is_stale = true;
    }

    /// Admits one more peer, if any is ready. Frames may be sent to it from now on.
    pub fn admit_next(&mut self) -> Option<(NodeId, Incarnation)> {
        let is_ready = |session: &Session| {
            !session.admitted && session.we_honoured && session.cross_check.passed().is_some()
        };
        self.conviction.is_none().then_some(())?;
        let (&peer, session) = self.sessions.iter_mut().find(|(_, session)| is_ready(session))?;
        session.admitted = true;
        self.last_told.remove(&peer);
        Some((peer, session.incarnation))
    }

    /// Whether the host may act on what `peer` sends. That can be suspended within a session.
    pub fn accepts(&self, peer: NodeId) -> bool {
        self.conviction.is_none()
            && self.sessions.get(&peer).is_some_and(|it| it.admitted && it.is_trusted())
    }

    /// Takes the stamp of one of the host's frames. Returns the peer's incarnation if the stamp is news.
    ///
    /// A copy that is kept out leaves no stamp, which could later convict the original.
    pub fn on_stamp(&mut self, peer: NodeId, stamp: Stamp) -> Option<Incarnation> {
        let session = self.hear(peer).filter(|session| session.is_trusted())?;
        let incarnation = session.incarnation;
        if let Some(me) = self.fences_as.filter(|_| stamp.batch > BatchNo(0)) {
            self.testimony.fences.raise(peer, incarnation, me, stamp);
        }
        self.testimony.hold(peer, incarnation, stamp).then_some(incarnation)
    }

    /// Call once version 8 is in force.
    pub fn keep_fences(&mut self, me: NodeId) {
        if self.fences_as.replace(me).is_none() {
            self.testimony.fence_all_stamps(me);
        }
    }

    /// Takes what came with one of the host's frames. `me` is this node.
    pub(crate) fn on_fences(&mut self, me: NodeId, peer: NodeId, news: FenceNews) {
        let Some(session) = self.sessions.get_mut(&peer).filter(|it| it.is_trusted()) else {
            return;
        };
        session.fences_told = session.fences_told.max(news.heard);
        session.fences_heard = session.fences_heard.max(news.through);
        for fence in news.fences {
            // Our map may be behind the peer's.
            self.keep_fences(me);
            // Any other process than the one that the fence names may be the copy that it shuts out.
            let is_in_doubt = |it: &&mut Session| {
                it.incarnation == fence.incarnation
                    && it.cross_check.passed().is_some()
                    && it.boot.is_some_and(|boot| boot.name() != fence.stamp.boot.name())
            };
            let subject = self.sessions.get_mut(&fence.node).filter(is_in_doubt);
            if self.testimony.fences.learn(fence)
                && let Some(subject) = subject
            {
                subject.cross_check.restart();
                self.is_stale = true;
            }
        }
    }

    /// What must go with the host's next frame to `peer`. Fences go with each, until the peer says that it has them.
    pub(crate) fn fences_for(&mut self, peer: NodeId) -> Option<FenceNews> {
        let is_told = self.has_told_fences(peer);
        let session = self.sessions.get_mut(&peer)?;
        let (all, heard) = (&self.testimony.fences, std::mem::take(&mut session.fences_heard));
        if is_told {
            session.fences_told = all.newest();
            return (heard > FenceNo(0)).then(|| FenceNews { heard, ..FenceNews::default() });
        }
        let fences = session.untold(peer, all).cloned().collect();
        Some(FenceNews { heard, through: all.newest(), fences })
    }

    /// Until it has, nothing may go to `peer` on another channel, where it could pass the fences.
    pub fn has_told_fences(&self, peer: NodeId) -> bool {
        let all = &self.testimony.fences;
        self.sessions.get(&peer).is_none_or(|it| it.untold(peer, all).next().is_none())
    }

    pub fn on_message(&mut self, peer: NodeId, message: Message) {
        let Some(session) = self.hear(peer) else { return };
        match message {
            Message::Greeting(greeting) => self.on_greeting(peer, greeting),
            Message::Honoured(check) => session.peer_honoured = check.or(session.peer_honoured),
            Message::Query(query) => self.on_query(peer, query),
            Message::Reply(reply) => {
                if let Some(subject) = self.sessions.get_mut(&reply.node) {
                    subject.greeting_due |= subject.cross_check.on_reply(peer, reply);
                }
            }
        }
        self.is_stale = true;
    }

    fn hear(&mut self, peer: NodeId) -> Option<&mut Session> {
        let session = self.sessions.get_mut(&peer)?;
        self.is_stale |= !session.is_heard();
        session.rounds_until_silent = self.silence_rounds;
        Some(session)
    }

    fn on_greeting(&mut self, peer: NodeId, greeting: Greeting) {
        let mut stamps = [(peer, greeting.stamp)].into_iter().chain(greeting.relayed);
        let is_lost = |&(witness, stamp): &_| !self.honours(witness, stamp);
        if let Some((witness, promised)) = stamps.find(is_lost) {
            self.conviction = Some(Conviction { witness, promised });
            return;
        }
        let session = self.sessions.get_mut(&peer).expect("it was heard just now");
        (session.boot, session.predecessor) = (Some(greeting.boot), greeting.predecessor);
        session.we_honoured |= greeting.passed.is_some();
        if let Some(awaited) = &mut self.awaited {
            awaited.remove(&peer);
        }
        self.outbox.push((peer, Message::Honoured(greeting.passed)));
    }

    fn honours(&self, witness: NodeId, stamp: Stamp) -> bool {
        let boots = &self.testimony.boots;
        boots.honours(stamp, self.told(witness))
            && self.marks.put_on(boots.stamp(stamp.batch)).is_none_or(|ours| ours == stamp)
    }

    /// The furthest that `witness` can have seen our log go. A machine that is reverted with its
    /// memory keeps its boot id, so what it writes once its links have broken must not count.
    fn told(&self, witness: NodeId) -> BatchNo {
        match self.sessions.get(&witness) {
            Some(session) if session.admitted => self.synced,
            _ => self.last_told.get(&witness).copied().unwrap_or(self.recovered),
        }
    }

    fn on_query(&mut self, asker: NodeId, query: Query) {
        let Query { check, node, incarnation, boot, predecessor } = query;
        let is_other =
            |it: &&mut Session| it.boot.is_some_and(|ours| ours != boot && ours != predecessor);
        let other = match self.sessions.get_mut(&node).filter(is_other) {
            None => OtherProcess::None,
            // It may only be paused. The asker goes ahead, so if it wakes it must pass again.
            Some(session) if !session.is_heard() => {
                session.cross_check.restart();
                OtherProcess::None
            }
            Some(session) if session.cross_check.passed().is_some() => OtherProcess::Passed,
            Some(_) => OtherProcess::Waiting,
        };
        let stamp = self.testimony.stamp_of(node, incarnation);
        self.outbox.push((asker, Message::Reply(Reply { check, node, stamp, other })));
    }

    /// Messages may be dropped, so each is repeated in every round until it has been answered.
    pub fn on_round(&mut self) {
        self.rounds_left = self.rounds_left.saturating_sub(1);
        for session in self.sessions.values_mut() {
            if session.is_heard() && session.boot.is_some() {
                session.cross_check.on_round();
            }
            session.rounds_until_silent = session.rounds_until_silent.saturating_sub(1);
            session.greeting_due |= !session.is_trusted();
        }
        self.is_stale = true;
    }

    /// Returns the messages to send. They must go before any frame that is made after this call.
    pub fn poll(&mut self) -> Vec<(NodeId, Message)> {
        if std::mem::take(&mut self.is_stale) {
            self.cross_check();
            self.greet();
        }
        std::mem::take(&mut self.outbox)
    }

    /// The peers that have a link and are not silent, whether or not they have been admitted.
    pub fn heard(&self) -> impl Iterator<Item = NodeId> {
        self.sessions.iter().filter(|(_, session)| session.is_heard()).map(|(&peer, _)| peer)
    }

    fn cross_check(&mut self) {
        let (is_open, heard) = (self.is_open(), Vec::from_iter(self.heard()));
        for (&node, session) in self.sessions.iter_mut().filter(|(_, session)| session.is_heard()) {
            let Some(boot) = session.boot else { continue };
            let Session { incarnation, predecessor, .. } = *session;
            let query =
                Query { check: session.cross_check.number(), node, incarnation, boot, predecessor };
            let witnesses = heard.iter().copied().filter(|&witness| witness != node);
            for witness in witnesses.clone().filter(|&it| session.cross_check.should_ask(it)) {
                self.outbox.push((witness, Message::Query(query)));
            }
            session.greeting_due |= is_open && session.cross_check.try_pass(witnesses);
        }
    }

    fn greet(&mut self) {
        for (&peer, session) in &mut self.sessions {
            if std::mem::take(&mut session.greeting_due) {
                let mut greeting = Greeting {
                    boot: self.boot,
                    predecessor: self.predecessor,
                    stamp: self.testimony.stamp_of(peer, session.incarnation),
                    passed: session.cross_check.passed(),
                    relayed: session.cross_check.stamps_to_relay(),
                };
                let fences = self.testimony.fences.of(peer, session.incarnation);
                let shown = fences.filter(|_| greeting.passed.is_some());
                greeting.relayed.extend(shown.map(|it| (it.witness, it.stamp)));
                self.outbox.push((peer, Message::Greeting(greeting)));
            }
        }
    }

    /// Whether every neighbour has greeted this boot, or has had its time to.
    pub fn is_open(&self) -> bool {
        self.rounds_left == 0 || self.awaited.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// Call for each batch, before it is written. Returns its stamp if it is this boot's first.
    pub fn on_batch(&mut self, batch: BatchNo) -> Option<Stamp> {
        let first = (batch == self.recovered.next()).then_some(Stamp { boot: self.boot, batch })?;
        self.testimony.boots.begin(first);
        Some(first)
    }

    pub fn on_synced(&mut self, batch: BatchNo) {
        self.synced = self.synced.max(batch);
    }

    /// Our own stamp, for as much of the log up to `batch` as is synced.
    pub fn stamp(&self, batch: BatchNo) -> Stamp {
        let stamp = self.testimony.boots.stamp(self.synced.min(batch));
        self.marks.put_on(stamp).unwrap_or(stamp)
    }

    /// Whether the log held anything at the start. If not, it can hardly be an old copy.
    pub fn is_restart(&self) -> bool {
        self.recovered > BatchNo(0)
    }

    /// Once this is set, nobody is accepted, and the node must stop using its disk.
    pub fn conviction(&self) -> Option<Conviction> {
        self.conviction
    }

    pub fn duplicates(&self) -> impl Iterator<Item = Duplicate> {
        self.sessions.iter().filter_map(|(&node, session)| {
            Some(Duplicate { node, witness: session.cross_check.duplicate_heard_by()? })
        })
    }

    pub fn testimony(&self) -> &Testimony {
        &self.testimony
    }

    pub(crate) fn needs_poll(&self) -> bool {
        self.is_stale
    }

    /// Whether a round would bring anything nearer.
    pub(crate) fn is_waiting(&self) -> bool {
        !self.is_open() || self.sessions.values().any(|session| !session.is_trusted())
    }
}
