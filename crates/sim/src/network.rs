//! The wires between nodes: for each direction and channel, an ordered pipe with its own delay.
//!
//! A cut pipe behaves as TCP does: it holds what was sent, and delivers it late if the cut heals.
//! Frames are dropped when a pipe is full or lossy. The packets that open and close a session never are.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::{Channel, LARGE_FRAME_BYTES};
use flotilla_types::{Incarnation, Moment, NodeId};

use crate::dice::{Dice, ms, secs, us};

/// A slow link drops a frame that would wait for longer than this, as a full send queue does.
const LONGEST_QUEUE: Duration = secs(4);
/// On a slow link a large frame shows itself this often, for its first minute.
const PIECE_GAP: Duration = ms(100);
const MOST_PIECES: u32 = 600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Session(pub u64);

#[derive(Debug)]
pub(crate) enum Packet {
    /// The handshake, valid only for the receiver's process `boot`.
    Open {
        session: Session,
        incarnation: Incarnation,
        boot: u64,
    },
    Frame {
        session: Session,
        payload: Bytes,
        can_wait: bool,
        is_watched: bool,
    },
    /// A part of the large frame that follows.
    Piece {
        session: Session,
        /// This part and those before it.
        bytes: usize,
    },
    Close {
        session: Session,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    pub from: NodeId,
    pub to: NodeId,
    bulk: bool,
}

impl Route {
    pub fn new(from: NodeId, to: NodeId, channel: Channel) -> Route {
        Route { from, to, bulk: channel == Channel::Bulk }
    }

    pub fn live(from: NodeId, to: NodeId) -> Route {
        Route::new(from, to, Channel::Live)
    }

    pub fn channel(self) -> Channel {
        if self.bulk { Channel::Bulk } else { Channel::Live }
    }
}

/// How a pipe treats frames.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Quality {
    /// The longest one-way delay on the Live channel.
    pub live_delay: Duration,
    pub bulk_delay: Duration,
    /// The chance that a frame is dropped.
    pub loss: f64,
}

/// What a node's links had been given when their limit was replaced by another.
pub(crate) struct OldBacklog {
    pub bytes_per_s: u64,
    pub end: Moment,
}

struct Unsent {
    leaves: Range<Moment>,
    bytes: usize,
    is_watched: bool,
}

pub(crate) struct Network {
    usual: Quality,
    pipe_frames: usize,
    pipes: BTreeMap<Route, VecDeque<(Moment, Packet)>>,
    sessions: u64,
    /// Directions, as (from, to), in which nothing arrives.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// Nodes whose pipes, in and out, are worse than usual.
    pub degraded: BTreeMap<NodeId, Quality>,
    /// Directions, as (from, to), with a longest delay of their own.
    pub long_links: BTreeMap<(NodeId, NodeId), Duration>,
    /// Nodes whose links are limited, in bytes a second. Both channels share a link.
    pub bandwidth: BTreeMap<NodeId, u64>,
    pub old_backlogs: BTreeMap<NodeId, Vec<OldBacklog>>,
    /// Nodes whose Bulk pipes, in and out, have this delay.
    pub slow_bulk: BTreeMap<NodeId, Duration>,
    /// When each limited direction will have carried what it has been given.
    busy_until: BTreeMap<(NodeId, NodeId), Moment>,
    /// The live frames that it may have yet to carry.
    unsent: BTreeMap<(NodeId, NodeId), VecDeque<Unsent>>,
}

impl Network {
    pub fn new(usual: Quality, pipe_frames: usize) -> Network {
        Network {
            usual,
            pipe_frames,
            pipes: Default::default(),
            sessions: 0,
            cuts: Default::default(),
            degraded: Default::default(),
            long_links: Default::default(),
            bandwidth: Default::default(),
            old_backlogs: Default::default(),
            slow_bulk: Default::default(),
            busy_until: Default::default(),
            unsent: Default::default(),
        }
    }

    pub fn new_session(&mut self) -> Session {
        self.sessions += 1;
        Session(self.sessions)
    }

    pub fn connects(&self, a: NodeId, b: NodeId) -> bool {
        !self.cuts.contains(&(a, b)) && !self.cuts.contains(&(b, a))
    }

    /// Returns when the packet will be due, unless it was dropped. Any pieces of it are due before.
    pub fn send(
        &mut self,
        now: Moment,
        route: Route,
        packet: Packet,
        dice: &mut Dice,
        mut expect_piece: impl FnMut(Moment),
    ) -> Option<Moment> {
        let degraded = self.degraded.get(&route.from).or(self.degraded.get(&route.to));
        let quality = degraded.unwrap_or(&self.usual);
        let pipe = self.pipes.entry(route).or_default();
        let stuck = pipe.len() >= self.pipe_frames && pipe[0].0 < now;
        if matches!(packet, Packet::Frame { .. }) && (stuck || dice.chance(quality.loss)) {
            return None;
        }
        let slow_bulk = self.slow_bulk.get(&route.from).or(self.slow_bulk.get(&route.to));
        let longest =
            if route.bulk { *slow_bulk.unwrap_or(&quality.bulk_delay) } else { quality.live_delay };
        let longest = *self.long_links.get(&(route.from, route.to)).unwrap_or(&longest);
        let earliest = pipe.back().map_or(now, |(due, _)| *due);
        let sent = self.transmit(now, route, &packet)?;
        let delay = dice.span(longest / 16, longest);
        let pipe = self.pipes.entry(route).or_default();
        if let Packet::Frame { session, ref payload, .. } = packet
            && !route.bulk
            && payload.len() >= LARGE_FRAME_BYTES
        {
            let pieces = (1..=MOST_PIECES).map(|count| sent.start + PIECE_GAP * count);
            for at in pieces.take_while(|it| *it < sent.end) {
                let share = (at - sent.start).div_duration_f64(sent.end - sent.start);
                let (due, bytes) = (earliest.max(at + delay), (payload.len() as f64 * share) as _);
                pipe.push_back((due, Packet::Piece { session, bytes }));
                expect_piece(due);
            }
        }
        let due = earliest.max(sent.end + delay);
        pipe.push_back((due, packet));
        Some(due)
    }

    /// When the packet's first and last bytes leave the sender, unless it is dropped.
    fn transmit(&mut self, now: Moment, route: Route, packet: &Packet) -> Option<Range<Moment>> {
        let limit = self.bandwidth.get(&route.from).or(self.bandwidth.get(&route.to));
        let (Some(bytes_per_s), Packet::Frame { payload, is_watched, .. }) = (limit, packet) else {
            return Some(now..now);
        };
        let busy_until = self.busy_until.entry((route.from, route.to)).or_default();
        if *busy_until > now + LONGEST_QUEUE {
            return None;
        }
        let start = now.max(*busy_until);
        *busy_until = start + us(payload.len() as u64 * 1_000_000 / bytes_per_s);
        if !route.bulk {
            let unsent = self.unsent.entry((route.from, route.to)).or_default();
            while unsent.pop_front_if(|it| it.leaves.end <= now).is_some() {}
            unsent.push_back(Unsent {
                leaves: start..*busy_until,
                bytes: payload.len(),
                is_watched: *is_watched,
            });
        }
        Some(start..*busy_until)
    }

    /// What has yet to leave on the Live channel, up to the end of the last watched frame.
    pub fn unsent_bytes(&self, from: NodeId, to: NodeId, now: Moment) -> usize {
        let latest_first = self.unsent.get(&(from, to)).into_iter().flatten().rev();
        let counted =
            latest_first.take_while(|it| now < it.leaves.end).skip_while(|it| !it.is_watched);
        let left = |Unsent { leaves, bytes, .. }: &Unsent| {
            *bytes as f64 * (leaves.end - now).div_duration_f64(leaves.end - leaves.start).min(1.0)
        };
        counted.map(left).sum::<f64>() as usize
    }

    /// What was queued behind an earlier limit is due no sooner for this.
    pub fn limit_bandwidth(&mut self, node: NodeId, bytes_per_s: u64) {
        let links = self.busy_until.iter().filter(|((from, to), _)| [*from, *to].contains(&node));
        let end = links.map(|(_, until)| *until).max();
        if let Some((bytes_per_s, end)) = self.bandwidth.insert(node, bytes_per_s).zip(end) {
            self.old_backlogs.entry(node).or_default().push(OldBacklog { bytes_per_s, end });
        }
    }

    /// What was queued behind the limit is due at once.
    pub fn lift_bandwidth_limit(&mut self, node: NodeId, now: Moment) {
        self.bandwidth.remove(&node);
        self.old_backlogs.remove(&node);
        self.busy_until.retain(|&(from, to), _| from != node && to != node);
        self.unsent.retain(|&(from, to), _| from != node && to != node);
        self.hurry(node, now);
    }

    pub fn lift_bulk_delay(&mut self, node: NodeId, now: Moment) {
        self.slow_bulk.remove(&node);
        self.hurry(node, now);
    }

    fn hurry(&mut self, node: NodeId, now: Moment) {
        for (_, pipe) in self.pipes.iter_mut().filter(|(it, _)| [it.from, it.to].contains(&node)) {
            pipe.iter_mut().for_each(|(due, _)| *due = now.min(*due));
        }
    }

    pub fn receive(&mut self, now: Moment, route: Route) -> Option<Packet> {
        if self.cuts.contains(&(route.from, route.to)) {
            return None;
        }
        let (_, packet) = self.pipes.get_mut(&route)?.pop_front_if(|(due, _)| *due <= now)?;
        Some(packet)
    }

    pub fn is_opening(&self, route: Route) -> bool {
        let mut packets = self.pipes.get(&route).into_iter().flatten();
        packets.any(|(_, packet)| matches!(packet, Packet::Open { .. }))
    }

    /// The pipes with overdue packets, held by a cut or by a receiver that was not reading.
    pub fn backed_up(&self, now: Moment) -> Vec<Route> {
        let overdue =
            |pipe: &VecDeque<(Moment, Packet)>| pipe.front().is_some_and(|(due, _)| *due <= now);
        self.pipes.iter().filter(|(_, pipe)| overdue(pipe)).map(|(route, _)| *route).collect()
    }
}
