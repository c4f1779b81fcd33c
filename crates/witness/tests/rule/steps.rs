//! What each step does.

use crate::state::Role::*;
use crate::state::Variant::*;
use crate::state::*;

fn id(machine: usize) -> usize {
    machine % 3
}

fn bit(machine: usize) -> u8 {
    1 << id(machine)
}

impl World {
    fn sync(&self, s: &mut State, m: usize, change: impl FnOnce(&mut Disk)) {
        let before = s.machines[m].disk;
        change(&mut s.machines[m].disk);
        if s.machines[m].disk == before {
            return;
        }
        let most = if self.variant == StampTrailsTheAcknowledgement { 2 } else { 1 };
        for (image, &owner) in s.images.iter_mut().zip(self.images) {
            if let (Image::Taken { behind, .. }, true) = (image, owner == m) {
                *behind = most.min(*behind + 1);
            }
        }
    }

    /// What `p` knows, on disk or as a leader, that the disk of `q` must honour.
    fn accepts(&self, s: &State, p: usize, q: usize) -> bool {
        let (me, theirs) = (&s.machines[p], &s.machines[q].disk);
        let fence = me.disk.confirmed[id(q)];
        let has_forgotten = matches!(me.role, Leader { voter, acks, .. }
            if acks & bit(q) != 0 && theirs.entry_term < me.disk.term
                || voter == bit(q) && theirs.term < me.disk.term);
        theirs.starts & fence == fence && !has_forgotten
    }

    /// A node has one link for each id, so this breaks the link of `q`'s twin.
    fn meet(&self, s: &mut State, p: usize, q: usize) -> bool {
        if id(p) == id(q) || !self.accepts(s, p, q) || !self.accepts(s, q, p) {
            return false;
        }
        for (p, q) in [(p, q), (q, p)].into_iter().filter(|it| id(it.1) == 0) {
            unlink(s, CLONE - q, p);
            self.sync(s, p, |disk| disk.saw_clean_stop = false);
        }
        true
    }

    fn start(&self, s: &mut State, m: usize, is_proved: bool) {
        (0..4).for_each(|asker| unlink(s, asker, m));
        s.machines[m].role = Follower;
        if is_proved || self.variant == TrustsEveryStart {
            return;
        }
        let start = 1 << s.starts;
        s.starts += 1;
        self.sync(s, m, |disk| (disk.start, disk.starts) = (start, disk.starts | start));
        s.machines[m].role = Asking { linked: 0, reported: 0, term: 0, floor: 0 };
        s.machines[m].has_stamp = self.variant == StampIsValidBeforeConfirmation;
        let has_nothing_to_ask = match s.machines[m].disk.seat {
            Seat::OneOfThree => false,
            Seat::Spare => true,
            Seat::OnlyVoter => self.variant == ConfirmsAnOnlyVoter,
        };
        if has_nothing_to_ask {
            s.machines[m].role = Behind { floor: 0 };
        }
    }

    fn enter(&self, s: &mut State, m: usize, term: u8) {
        if term > s.machines[m].disk.term {
            self.sync(s, m, |disk| (disk.term, disk.has_voted) = (term, false));
            if matches!(s.machines[m].role, Candidate | Leader { .. }) {
                s.machines[m].role = Follower;
            }
        }
    }

    pub fn take(&self, mut state: State, step: Step) -> Option<State> {
        let s = &mut state;
        let is_asking = |s: &State, m: usize| matches!(s.machines[m].role, Asking { .. });
        let seat = |s: &State, m: usize| s.machines[m].disk.seat;
        match step {
            Step::Campaign(m) if seat(s, m) != Seat::OneOfThree => {
                let Machine { disk, role, .. } = s.machines[m];
                (disk.seat == Seat::OnlyVoter && disk.value == 0 && role == Follower)
                    .then_some(())?;
                s.values += 1;
                let value = s.values;
                self.sync(s, m, |disk| disk.value = value);
                s.is_broken = std::mem::replace(&mut s.acknowledged, value) != 0;
            }
            Step::Append { leader, to, .. } if seat(s, to) == Seat::Spare => {
                let leads = matches!(s.machines[leader].role, Leader { .. });
                (leads && self.meet(s, leader, to)).then_some(())?;
                self.sync(s, to, |disk| disk.seat = Seat::OneOfThree);
                self.start(s, to, self.variant == TrustsAVoterThatASnapshotMakes);
            }
            Step::Vote { voter: m, .. }
            | Step::Link { asker: m, .. }
            | Step::Confirm { peer: m, .. }
                if seat(s, m) != Seat::OneOfThree =>
            {
                return None;
            }
            Step::Campaign(m) => {
                let Machine { disk, role, .. } = s.machines[m];
                (disk.term < TERMS && matches!(role, Follower | Candidate)).then_some(())?;
                self.sync(s, m, |disk| (disk.term, disk.has_voted) = (disk.term + 1, true));
                s.machines[m].role = Candidate;
            }
            Step::Vote { candidate, voter, heard } => {
                let Machine { disk: mine, role: Candidate, .. } = s.machines[candidate] else {
                    return None;
                };
                (!is_asking(s, voter) && self.meet(s, candidate, voter)).then_some(())?;
                let floor = if let Behind { floor } = s.machines[voter].role { floor } else { 0 };
                (mine.entry_term >= floor).then_some(())?;
                self.enter(s, voter, mine.term);
                let theirs = s.machines[voter].disk;
                if theirs.term == mine.term
                    && !theirs.has_voted
                    && mine.entry_term >= theirs.entry_term
                {
                    self.sync(s, voter, |disk| disk.has_voted = true);
                    if heard {
                        s.values += u8::from(mine.value == 0);
                        let value = if mine.value == 0 { s.values } else { mine.value };
                        s.machines[candidate].role = Leader { voter: bit(voter), value, acks: 0 };
                    }
                }
            }
            Step::Append { leader, to, heard } => {
                let Machine { disk, role: Leader { voter, value, acks }, .. } = s.machines[leader]
                else {
                    return None;
                };
                (!is_asking(s, to) && s.machines[to].disk.term <= disk.term).then_some(())?;
                (to == leader || self.meet(s, leader, to)).then_some(())?;
                self.enter(s, to, disk.term);
                self.sync(s, to, |it| (it.entry_term, it.value) = (disk.term, value));
                if s.machines[to].role == Candidate {
                    s.machines[to].role = Follower;
                }
                if heard {
                    let acks = acks | bit(to);
                    s.machines[leader].role = Leader { voter, value, acks };
                    if acks.count_ones() >= 2 {
                        s.is_broken = s.acknowledged != 0 && s.acknowledged != value;
                        s.acknowledged = value;
                    }
                }
            }
            Step::Link { asker, peer } => {
                (is_asking(s, asker) && self.meet(s, asker, peer)).then_some(())?;
                if let Asking { linked, .. } = &mut s.machines[asker].role {
                    *linked |= bit(peer);
                }
            }
            Step::Confirm { asker, peer } => {
                let Asking { linked, reported, term, floor } = s.machines[asker].role else {
                    return None;
                };
                (linked.count_ones() == 2 && self.meet(s, asker, peer)).then_some(())?;
                // The answer waits for the peer's disk.
                if let Leader { value, .. } = s.machines[peer].role {
                    self.sync(s, peer, |disk| (disk.entry_term, disk.value) = (disk.term, value));
                }
                if self.variant != NoFence {
                    let start = s.machines[asker].disk.start;
                    self.sync(s, peer, |disk| disk.confirmed[id(asker)] = start);
                }
                let theirs = s.machines[peer].disk;
                let (reported, term, floor) =
                    (reported | bit(peer), term.max(theirs.term), floor.max(theirs.entry_term));
                s.machines[asker].role = Asking { linked, reported, term, floor };
                if reported == linked {
                    self.sync(s, asker, |disk| {
                        (disk.term, disk.has_voted) = (disk.term.max(term), true)
                    });
                    s.machines[asker].role = Behind { floor };
                }
            }
            Step::Kill(m) | Step::PowerLoss(m) | Step::CleanStop(m) => {
                s.restarts += 1;
                (s.restarts <= self.restarts).then_some(())?;
                if let Step::CleanStop(_) = step {
                    (self.variant == TrustsAWitnessedCleanStop
                        && m == 0
                        && s.machines[0].role == Follower)
                        .then_some(())?;
                    [1, 2]
                        .into_iter()
                        .for_each(|peer| self.sync(s, peer, |it| it.saw_clean_stop = true));
                    s.clean_stop = Some(s.machines[0].disk);
                }
                self.start(s, m, matches!(step, Step::Kill(_)) && s.machines[m].has_stamp);
            }
            Step::Redeem { asker, peer } => {
                let (stop, disk) = (s.clean_stop?, s.machines[asker].disk);
                let is_same = Disk { start: stop.start, starts: stop.starts, ..disk } == stop;
                let is_vouched = id(asker) == 0 && is_same && s.machines[peer].disk.saw_clean_stop;
                (is_vouched && is_asking(s, asker) && self.meet(s, asker, peer)).then_some(())?;
                s.machines[asker].role = Behind { floor: 0 };
            }
            Step::TakeImage(i) => {
                matches!(s.images[i], Image::Untaken).then_some(())?;
                let mut copy = s.machines[self.images[i]];
                if self.variant != RevertedWithItsMemory {
                    copy = Machine { disk: copy.disk, ..Machine::default() };
                }
                let is_earlier = self.seat_in_images != Seat::OneOfThree;
                if is_earlier {
                    copy.disk = Disk { seat: self.seat_in_images, ..Disk::default() };
                }
                s.images[i] = Image::Taken { copy, behind: is_earlier.into() };
            }
            Step::MoveToACopy(i) => {
                matches!(s.images[i], Image::Untaken).then_some(())?;
                let m = self.images[i];
                s.images[i] = Image::Taken { copy: s.machines[m], behind: 0 };
                self.start(s, m, false);
            }
            Step::MoveBack(i) => {
                let Image::Taken { copy, .. } = std::mem::replace(&mut s.images[i], Image::Used)
                else {
                    return None;
                };
                s.machines[self.images[i]] = copy;
                self.start(s, self.images[i], copy.has_stamp);
            }
            // The two commit the change without the third. The newcomer takes over the peer's place in Raft,
            // and knows of other disks only what the leader tells it.
            Step::Replace { leader, peer } => {
                let Machine { disk, role: Leader { .. }, .. } = s.machines[leader] else {
                    return None;
                };
                s.replacements += 1;
                let is_in_step = s.machines[peer].role == Follower
                    && s.machines[peer].disk.term == disk.term
                    && self.meet(s, leader, peer);
                (s.replacements <= self.replacements && is_in_step).then_some(())?;
                let mut confirmed = disk.confirmed;
                confirmed[id(leader)] = disk.start;
                if self.variant == AFenceStaysWithItsWitnesses {
                    confirmed = Default::default();
                }
                let disk = Disk { starts: 0, start: 0, confirmed, ..s.machines[peer].disk };
                s.machines[peer] = Machine { disk, role: Follower, has_stamp: true };
                self.sync(s, leader, |disk| disk.confirmed[id(peer)] = 0);
                // An asker learns of the newcomer from the leader's report, and must ask it too.
                for asker in &mut s.machines {
                    if let Asking { linked, reported, .. } = &mut asker.role
                        && *reported & bit(leader) == 0
                    {
                        (*linked, *reported) = (*linked & !bit(peer), 0);
                    }
                }
            }
            Step::RollBackMachine(i) | Step::RollBackVolume(i) | Step::BootClone(i) => {
                let Image::Taken { copy, behind } =
                    std::mem::replace(&mut s.images[i], Image::Used)
                else {
                    return None;
                };
                let (mut m, old) = (self.images[i], s.machines[self.images[i]]);
                if let Step::BootClone(_) = step {
                    (self.clones && m == 0 && !s.has_clone).then_some(())?;
                    (m, s.has_clone) = (CLONE, true);
                }
                let passes = match self.variant {
                    StampTrailsTheAcknowledgement => behind <= 1,
                    _ => behind == 0,
                };
                let is_proved = matches!(step, Step::RollBackVolume(_)) && old.has_stamp && passes;
                self.sync(s, m, |disk| *disk = copy.disk);
                s.machines[m] = Machine { has_stamp: copy.has_stamp || is_proved, ..copy };
                if self.variant != RevertedWithItsMemory {
                    self.start(s, m, is_proved);
                }
            }
        }
        for machine in &mut s.machines {
            if matches!(machine.role, Behind { floor } if machine.disk.entry_term >= floor) {
                (machine.role, machine.has_stamp) = (Follower, true);
            }
        }
        let has_no_copy =
            s.acknowledged != 0 && s.machines.iter().all(|it| it.disk.value != s.acknowledged);
        (!(self.excuses_no_copy && has_no_copy)).then_some(state)
    }

    pub fn steps(&self, machines: usize) -> Vec<Step> {
        let mut steps = Vec::new();
        for p in 0..machines {
            steps.extend([
                Step::Campaign(p),
                Step::Kill(p),
                Step::PowerLoss(p),
                Step::CleanStop(p),
            ]);
            for q in 0..machines {
                steps.extend([
                    Step::Link { asker: p, peer: q },
                    Step::Confirm { asker: p, peer: q },
                    Step::Redeem { asker: p, peer: q },
                ]);
                for heard in [true, false] {
                    steps.extend([
                        Step::Vote { candidate: p, voter: q, heard },
                        Step::Append { leader: p, to: q, heard },
                    ]);
                }
            }
        }
        if self.replacements > 0 {
            steps.extend([Step::MoveToACopy(0), Step::MoveBack(0)]);
            for peer in 1..3 {
                let leaders = (0..3).filter(|&leader| leader != peer);
                steps.extend(leaders.map(|leader| Step::Replace { leader, peer }));
            }
            return steps;
        }
        for i in 0..self.images.len() {
            steps.extend([
                Step::TakeImage(i),
                Step::RollBackMachine(i),
                Step::RollBackVolume(i),
                Step::BootClone(i),
            ]);
        }
        steps
    }
}

/// An asker whose link breaks before that peer has answered must ask both again.
fn unlink(s: &mut State, asker: usize, peer: usize) {
    if let Asking { linked, reported, .. } = &mut s.machines[asker].role
        && *linked & !*reported & bit(peer) != 0
    {
        (*linked, *reported) = (*linked & !bit(peer), 0);
    }
}
