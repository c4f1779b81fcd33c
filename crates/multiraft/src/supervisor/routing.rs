//! Deals the sections of one peer's frames to the workers here, without looking inside any.

use bytes::Bytes;
use flotilla_types::NodeId;
use flotilla_types::codec::{Decoder, Malformed};

use super::desk::Desks;
use crate::format::frame::Settled;
use crate::format::is_workers;
use crate::format::multi_append::{APPENDS, Number, READS};
use crate::worker::mail::Mail;
use crate::worker::multi_append::List;
use crate::{Channel, WorkerCount, WorkerSet};

const NO_SUCH_WORKER: Malformed = Malformed("a section names a worker that does not exist");

pub struct Router {
    peer: NodeId,
    /// One for each of the peer's workers, once it has been heard.
    senders: Vec<Unsettled>,
}

/// The live appends of one of the peer's workers.
#[derive(Clone, Default)]
struct Unsettled {
    /// The workers here that have been given any, and not yet told that all are settled.
    receivers: WorkerSet,
    latest_turn: u64,
    told_turn: u64,
}

impl Router {
    pub fn new(peer: NodeId) -> Router {
        Router { peer, senders: Vec::new() }
    }

    /// Call with every live frame, before its sections.
    pub fn on_header(&mut self, workers: WorkerCount) -> Result<(), Malformed> {
        if self.senders.is_empty() {
            self.senders.resize(workers.get(), Unsettled::default());
        }
        let is_same = self.senders.len() == workers.get();
        is_same.then_some(()).ok_or(Malformed("the number of workers has changed"))
    }

    pub fn deal(
        &mut self,
        channel: Channel,
        tag: u8,
        section: Bytes,
        desks: &mut Desks,
    ) -> Result<(), Malformed> {
        if is_workers(tag) {
            return self.deal_messages(tag.into(), section, desks);
        }
        let (peer, number) = (self.peer, Number::decode(&mut Decoder(&section))?);
        let (worker, mail) = match tag {
            APPENDS | READS => {
                (number.receiver, Mail::List(List { peer, number, tag, channel, section }))
            }
            _ => (number.sender, Mail::Reply(peer, tag, section)),
        };
        let desk = desks.get_mut(usize::from(worker)).ok_or(NO_SUCH_WORKER)?;
        if (channel, tag) == (Channel::Live, APPENDS) {
            let sender = self.senders.get_mut(usize::from(number.sender)).ok_or(NO_SUCH_WORKER)?;
            sender.receivers.insert(worker.into());
            sender.latest_turn = number.turn;
        }
        desk.mail.push(mail);
        Ok(())
    }

    pub fn deal_messages(
        &self,
        sender: usize,
        section: Bytes,
        desks: &mut Desks,
    ) -> Result<(), Malformed> {
        self.senders.get(sender).ok_or(NO_SUCH_WORKER)?;
        let stripes = WorkerCount::new(self.senders.len()).stripes_of(sender);
        for worker in WorkerCount::new(desks.len()).owners_of(stripes) {
            desks[worker].mail.push(Mail::Messages(self.peer, section.clone()));
        }
        Ok(())
    }

    /// Call with every live frame, after its sections.
    pub fn on_settled(&mut self, settled: &Settled, desks: &mut Desks) {
        for ((unsettled, &turn), sender) in self.senders.iter_mut().zip(settled).zip(0..) {
            if std::mem::replace(&mut unsettled.told_turn, turn) == turn {
                continue;
            }
            for worker in unsettled.receivers.iter() {
                desks[worker].mail.push(Mail::Settled { peer: self.peer, sender, turn });
            }
            if unsettled.latest_turn <= turn {
                unsettled.receivers = WorkerSet::default();
            }
        }
    }
}
