//! A node's link layer: dials its neighbours, and turns packets into the host's inputs.
//!
//! It gives the host no more than the real one promises. The two ends of a session learn at different
//! times that it began or ended, a node that loses power tells nobody, and Bulk frames may outlive it.

use std::ops::Range;
use std::time::Duration;

use flotilla_multiraft::{Channel, Frame, Input, describe_frame};
use flotilla_types::NodeId;

use crate::coverage::Rare;
use crate::dice::{ms, us};
use crate::driver::ProcessEvent;
use crate::network::{Packet, Route, Session};
use crate::sim::{Event, Sim};
use crate::trace::{Detail, trace};

/// In these, appends often go in pieces: either values are large, or much less counts as large.
pub const SEEDS_WITH_PIECES: Range<u64> = 4_000_050_000_000..4_000_060_000_000;

const WATCH_INTERVAL: Duration = ms(5);

impl Sim {
    pub(crate) fn dial(&mut self, node: NodeId) {
        for peer in self.machines[node].running().host.neighbours() {
            let machine = &mut self.machines[node];
            let has_address = machine.data.map.as_ref().is_some_and(|map| map.node(peer).is_some());
            if !has_address || machine.running().links.contains_key(&peer) {
                continue;
            }
            let answers = self.machines[peer].process.is_some() && !self.machines[peer].paused;
            if answers
                && self.network.connects(node, peer)
                && self.may_dial(node, peer)
                && self.linked_twin(node, peer).is_none()
                && !self.network.is_opening(Route::live(peer, node))
            {
                let session = self.network.new_session();
                for (from, to) in [(node, peer), (peer, node)] {
                    let (incarnation, boot) =
                        (self.machines[from].data.incarnation, self.machines[to].boots);
                    self.send(Route::live(from, to), Packet::Open { session, incarnation, boot });
                }
            }
        }
    }

    pub(crate) fn send_frame(&mut self, from: NodeId, frame: Frame) {
        self.trace.absorb((frame.peer, &frame.parts));
        let to = self.linked_twin(from, frame.peer).unwrap_or(frame.peer);
        if let Some(&session) = self.machines[from].running().links.get(&to) {
            let packet = Packet::Frame {
                session,
                payload: frame.parts.concat().into(),
                can_wait: frame.can_wait,
                is_watched: frame.is_watched,
            };
            self.send(Route::new(from, to, frame.channel), packet);
            if frame.is_watched {
                self.watch_link(from, to);
            }
        }
    }

    fn watch_link(&mut self, node: NodeId, peer: NodeId) {
        if self.machines[node].running().watched_links.insert(peer) {
            self.plan(node, WATCH_INTERVAL, ProcessEvent::Unsent(peer));
        }
    }

    pub(crate) fn report_unsent(&mut self, node: NodeId, peer: NodeId) {
        self.machines[node].running().watched_links.remove(&peer);
        let bytes = self.network.unsent_bytes(node, peer, self.now());
        self.give(node, Input::Unsent { peer: self.machines[peer].id, bytes });
        if bytes > 0 {
            self.watch_link(node, peer);
        }
    }

    pub(crate) fn close(&mut self, from: NodeId, to: NodeId, session: Session) {
        self.send(Route::live(from, to), Packet::Close { session });
    }

    fn send(&mut self, route: Route, packet: Packet) {
        let now = self.agenda.now();
        let expect_piece = |due| self.agenda.at(due, Event::Arrival(route));
        match self.network.send(now, route, packet, &mut self.dice, expect_piece) {
            Some(due) => self.agenda.at(due, Event::Arrival(route)),
            None => {
                trace!(self, Everything, "n{} -> n{}: dropped", route.from, route.to);
                self.coverage.hit(Rare::FrameDropped);
            }
        }
    }

    /// Breaks the connection at `node`'s end. The peer finds out when the news reaches it.
    pub(crate) fn reset(&mut self, node: NodeId, peer: NodeId) {
        let machine = &mut self.machines[node];
        let Some(process) = machine.process.as_mut().filter(|_| !machine.paused) else { return };
        if let Some(session) = process.links.remove(&peer) {
            trace!(self, Story, "n{node} drops its link to n{peer}");
            self.give(node, Input::LinkDown { peer: self.machines[peer].id });
            self.close(node, peer, session);
        }
    }

    pub(crate) fn time_out_links(&mut self, node: NodeId) {
        let peers: Vec<_> = self.machines[node].running().links.keys().copied().collect();
        for peer in peers {
            let silent =
                !self.network.connects(node, peer) || self.machines[peer].process.is_none();
            if silent && self.dice.chance(self.shape.link_timeouts) {
                self.reset(node, peer);
            }
        }
    }

    /// Has the pipes that were stuck deliver what they hold, if they now can.
    pub(crate) fn flush_pipes(&mut self) {
        for route in self.network.backed_up(self.now()) {
            let delay = self.dice.span(us(1), ms(5));
            self.agenda.after(delay, Event::Arrival(route));
        }
    }

    pub(crate) fn on_arrival(&mut self, route: Route) {
        while !self.machines[route.to].paused
            && let Some(packet) = self.network.receive(self.agenda.now(), route)
        {
            if self.machines[route.to].process.is_some() {
                self.receive(route, packet);
            }
        }
    }

    fn receive(&mut self, route: Route, packet: Packet) {
        let (node, peer, channel) = (route.to, route.from, route.channel());
        let (boots, id) = (self.machines[node].boots, self.machines[peer].id);
        let (twin, is_refused) = (self.linked_twin(node, peer), self.refuses_twin(node, peer));
        let process = self.machines[node].running();
        let current = process.links.get(&peer).copied();
        let can_wait = matches!(packet, Packet::Frame { can_wait: true, .. });
        let input = match packet {
            Packet::Open { session, incarnation, boot } if boot == boots && !is_refused => {
                let replaced = twin.and_then(|twin| process.links.remove_entry(&twin));
                process.links.insert(peer, session);
                process.sessions.insert(session);
                self.coverage.hit_if(current.is_some(), Rare::SessionReplaced);
                trace!(self, Everything, "n{node} has a link to n{peer}");
                if let Some((twin, session)) = replaced {
                    self.close(node, twin, session);
                }
                Input::LinkUp { peer: id, incarnation }
            }
            Packet::Frame { session, payload, .. } if current == Some(session) => {
                Input::Frame { peer: id, channel, payload }
            }
            Packet::Frame { session, payload, .. } if channel == Channel::Bulk => {
                if !process.sessions.contains(&session) {
                    return;
                }
                self.coverage.hit(Rare::OldBulkFrame);
                Input::Frame { peer: id, channel, payload }
            }
            Packet::Close { session } if current == Some(session) => {
                process.links.remove(&peer);
                trace!(self, Everything, "n{node} lost its link to n{peer}");
                Input::LinkDown { peer: id }
            }
            Packet::Piece { session, bytes } if current == Some(session) => {
                Input::Receiving { peer: id, bytes }
            }
            Packet::Close { .. } | Packet::Piece { .. } => return,
            Packet::Open { session, .. } | Packet::Frame { session, .. } => {
                return self.close(node, peer, session);
            }
        };
        if let (Input::Frame { payload, .. }, Detail::Everything) = (&input, self.trace.detail) {
            for line in describe_frame(channel, payload).expect("the host reads its own frames") {
                trace!(self, Everything, "n{node} <- n{peer} {line}");
            }
        }
        if can_wait {
            self.machines[node].running().unread.push(input);
        } else {
            self.give(node, input);
        }
    }
}
