//! A node's loops: which workers each one runs, and when its turns begin and end.
//!
//! Time passes between the two ends of a turn, so other loops' turns, frames and syncs fall inside it, as
//! they do with threads. Workers run as their turn ends. They see nothing that has happened since it began.

use std::time::Duration;

use flotilla_multiraft::subscribe::{StreamId, Wish};
use flotilla_multiraft::{Output, Request, Supervisor, Turn, WorkerCount, WorkerSet};
use flotilla_types::{Moment, NodeId, ShardId};

use crate::coverage::Rare;
use crate::dice::{Dice, ms, us};
use crate::driver::ProcessEvent;
use crate::faults::Fault;
use crate::sim::Sim;

/// Earlier seeds give each node one worker, whose turns take no time.
pub const FIRST_SEED_WITH_LOOPS: u64 = 4_000_000_000_000;
/// Even a turn that does nothing takes this long, so a host that spins cannot stop the clock.
const SHORTEST_TURN: Duration = us(20);

pub(crate) struct Loop {
    workers: WorkerSet,
    /// Those of them that had something to do when its last turn began. There may be none.
    in_turn: WorkerSet,
    /// When the turn under way ends, or else the next begins.
    due_at: Moment,
    pub rests_until: Moment,
    turn: Option<Turn>,
    began_at: Moment,
    began_behind: bool,
    /// For its next turn, each with its worker.
    calls: Vec<(usize, Call)>,
}

enum Call {
    Request(Request),
    Wish(StreamId, Wish),
}

impl Loop {
    /// One for each worker. Some may have none to run.
    pub fn deal(workers: WorkerCount, most: usize, dice: &mut Dice) -> Vec<Loop> {
        let count = workers.get();
        let busy = if count == 1 { 1 } else { dice.pick(&[1, 2, count, count, count]).min(most) };
        let new = |place| Loop {
            workers: (0..count).filter(|worker| worker % busy == place).collect(),
            in_turn: WorkerSet::default(),
            due_at: Moment::NEVER,
            rests_until: Moment(0),
            turn: None,
            began_at: Moment(0),
            began_behind: false,
            calls: Vec::new(),
        };
        (0..count).map(new).collect()
    }
}

impl Sim {
    /// For a process that starts.
    pub(crate) fn draw_workers(&mut self) -> WorkerCount {
        match self.shape.workers {
            [] => WorkerCount::default(),
            counts => WorkerCount::new(self.dice.pick(counts)),
        }
    }

    /// Often it is over before any peer can notice, and other loops have only got far ahead.
    pub(crate) fn stall_a_loop(&mut self, node: NodeId) {
        let shard = ShardId(self.dice.index(self.shape.shards as usize) as u32);
        let stall = self.inject(Fault::StuckLoop(node, shard));
        if self.dice.chance(0.5) {
            let peer = self.dice.pick(&self.nodes());
            self.run_for(ms(1));
            if peer != node && self.dice.chance(0.5) {
                self.inject(Fault::Reset(node, peer));
            }
            let length = self.dice.span(ms(20), ms(800));
            self.run_for(length);
            self.heal(&stall);
        }
    }

    pub(crate) fn has_stuck_loop(&self, node: NodeId) -> bool {
        self.faults.iter().any(|fault| matches!(*fault, Fault::StuckLoop(it, _) if it == node))
    }

    pub(crate) fn give_request(&mut self, node: NodeId, request: Request) {
        let owner = self.machines[node].running().host.workers().owner(request.shard);
        self.give_call(node, owner, Call::Request(request));
    }

    pub(crate) fn give_wish(&mut self, node: NodeId, stream: StreamId, wish: Wish) {
        let workers = self.machines[node].running().host.workers();
        let owner = wish.shard().map(|shard| workers.owner(shard));
        for worker in workers.all().iter().filter(|&it| owner.is_none_or(|owner| owner == it)) {
            self.give_call(node, worker, Call::Wish(stream, wish.clone()));
        }
    }

    fn give_call(&mut self, node: NodeId, worker: usize, call: Call) {
        self.read_heartbeats(node);
        let loops = &mut self.machines[node].running().loops;
        let own = loops.iter_mut().find(|it| it.workers.contains(worker));
        own.expect("some loop runs it").calls.push((worker, call));
        self.wake_soon(node, [worker].into_iter().collect());
    }

    /// Call whenever the supervisor has been used, as a thread does before it lets go of it.
    pub(crate) fn wake_due_loops(&mut self, node: NodeId) {
        let due = self.machines[node].running().host.due();
        self.wake_soon(node, due);
    }

    fn wake_soon(&mut self, node: NodeId, workers: WorkerSet) {
        for place in 0..self.machines[node].running().loops.len() {
            let own = self.machines[node].running().loops[place].workers;
            if own.iter().any(|it| workers.contains(it)) {
                let delay = self.dice.span(SHORTEST_TURN, self.shape.turn_time);
                self.wake(node, place, delay);
            }
        }
    }

    fn wake(&mut self, node: NodeId, place: usize, delay: Duration) {
        let (now, own) = (self.agenda.now(), &mut self.machines[node].running().loops[place]);
        let when = (now + delay).max(own.rests_until);
        if when < own.due_at && own.turn.is_none() {
            own.due_at = when;
            self.plan(node, when - now, ProcessEvent::Turn(place));
        }
    }

    /// Sets the loop's alarm.
    fn wake_in_time(&mut self, node: NodeId, place: usize) {
        let now = self.host_clocks(node).moment;
        let process = self.machines[node].running();
        let Loop { workers, calls, .. } = &process.loops[place];
        let next = workers.iter().map(|it| process.host.next_turn(it));
        let takes_calls_at = workers.iter().map(|it| process.host.takes_requests_at(it)).max();
        if let Some(next) = next.chain(calls.first().and(takes_calls_at)).min() {
            self.wake(node, place, (next - now).clamp(SHORTEST_TURN, ms(60_000)));
        }
    }

    pub(crate) fn on_loop_due(&mut self, node: NodeId, place: usize) {
        let process = self.machines[node].running();
        let (own, count) = (&process.loops[place], process.host.workers());
        if self.agenda.now() < own.due_at {
            return;
        }
        let is_stuck = |fault: &Fault| matches!(*fault, Fault::StuckLoop(it, shard) if it == node && own.workers.contains(count.owner(shard)));
        if self.faults.iter().any(is_stuck) {
            return process.held.push_back(ProcessEvent::Turn(place));
        }
        let mut out = Output::default();
        if own.turn.is_none() {
            if !self.begin_turn(node, place, &mut out) {
                return self.carry_out(node, out);
            }
            if !self.shape.workers.is_empty() {
                let length = self.dice.span(us(2), self.shape.turn_time);
                self.machines[node].running().loops[place].due_at = self.now() + length;
                self.plan(node, length, ProcessEvent::Turn(place));
                self.wake_due_loops(node);
                return self.carry_out(node, out);
            }
        }
        self.end_turn(node, place, &mut out);
        self.carry_out(node, out);
    }

    fn begin_turn(&mut self, node: NodeId, place: usize, out: &mut Output) -> bool {
        let (now, is_behind) = (self.read_heartbeats(node), self.is_behind(node));
        let process = self.machines[node].running();
        let overlaps = process.loops.iter().any(|it| it.turn.is_some());
        self.coverage.hit_if(overlaps, Rare::OverlappingTurns);
        let own = &mut process.loops[place];
        let is_gathering =
            own.workers.iter().any(|it| now.moment < process.host.takes_requests_at(it));
        let calls = if is_gathering && !self.shape.workers.is_empty() {
            Vec::new()
        } else {
            std::mem::take(&mut own.calls)
        };
        let has_work = |&worker: &usize| {
            self.shape.workers.is_empty()
                || process.host.next_turn(worker) <= now.moment
                || calls.iter().any(|call| call.0 == worker)
        };
        own.in_turn = own.workers.iter().filter(has_work).collect();
        let (supervisor, mut workers) = process.host.parts(own.in_turn);
        for (number, call) in calls {
            let worker = workers.iter_mut().find(|it| it.number() == number).expect("it runs here");
            match call {
                Call::Request(request) => worker.request(now.moment, request),
                Call::Wish(stream, wish) => worker.wish(now.moment, stream, wish),
            }
        }
        (own.began_at, own.began_behind) = (now.moment, is_behind);
        own.turn = supervisor.begin_turn(now, &mut workers, out);
        own.turn.is_some()
    }

    fn end_turn(&mut self, node: NodeId, place: usize, out: &mut Output) {
        let now = self.host_clocks(node);
        self.note_voters(node);
        let process = self.machines[node].running();
        let own = &mut process.loops[place];
        let turn = own.turn.take().expect("it has begun");
        let (supervisor, mut workers) = process.host.parts(own.in_turn);
        workers.iter_mut().for_each(|worker| worker.run(&turn, out));
        supervisor.end_turn(now, turn, &mut workers, out);
        process.ran_behind = own.began_behind;
        process.turn_began = process.started + (own.began_at - Moment(0));
        process.turns += u64::from(place == 0);
        own.due_at = Moment::NEVER;
        let latest = |time: fn(&Supervisor, usize) -> Moment| {
            own.workers.iter().map(|it| time(supervisor, it)).fold(Moment(0), Moment::max)
        };
        own.rests_until = process.started + (latest(Supervisor::rests_until) - Moment(0));
        if !self.shape.apply_time.is_zero() {
            let applied = supervisor.counters().entries_applied - process.counters.entries_applied;
            let busy = self.shape.apply_time * applied as u32;
            process.front_end.busy += busy;
            own.rests_until = own.rests_until.max(self.agenda.now() + busy);
        }
        let is_gathering = latest(Supervisor::takes_requests_at) > now.moment;
        self.coverage.hit_if(supervisor.holds_frames(), Rare::HeldFrames);
        let is_half_done = own.workers.iter().any(|it| supervisor.is_half_done(it));
        self.coverage.hit_if(is_half_done, Rare::StepsPutOff);
        self.coverage.hit_if(is_gathering, Rare::Gathering);
        let others = supervisor.due().iter().filter(|&it| !own.workers.contains(it)).collect();
        self.wake_in_time(node, place);
        self.wake_soon(node, others);
        self.regroup_by_chance(node);
    }

    fn regroup_by_chance(&mut self, node: NodeId) {
        let process = self.machines[node].running();
        let are_free = process.loops.iter().all(|it| it.turn.is_none() && it.calls.is_empty());
        if process.loops.len() > 1 && are_free && self.dice.chance(0.005) {
            process.loops =
                Loop::deal(process.host.workers(), self.shape.most_loops, &mut self.dice);
            (0..process.loops.len()).for_each(|place| self.wake_in_time(node, place));
        }
    }
}
