//! A unary call of a kind that a stream could carry too.
//!
//! If it is short and plain, it stays a row: it asks the host or the likely leader, and follows a hint or two.
//! Any other call, and one that is still without a leader then, is handed to [the search](crate::api::forward).
//! So is an answer that is an error, or that has no room to leave at once.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::Reply;
use flotilla_multiraft::admission::Permit;
use flotilla_proto::{PlainMessage, next_reply, status_from_error};
use flotilla_security::Role;
use flotilla_types::prefetch::{Reach, prefetch_shared};
use flotilla_types::{Error, Limit, Moment, NodeId, RequestId, ShardId};
use futures::FutureExt;
use tonic::Status;

use super::paced_refusals::delay_for;
use super::reassembly::{Message, Reassembly};
use super::relays::Outbound;
use super::{HEADERS, Round, SUCCESS, Terms, Turn, admission, shedding};
use crate::api::forward::{after_doubt, may_lead_elsewhere};
use crate::api::grpc::encoded_replies::EncodedReplies;
use crate::api::grpc::framing::{encode_fields, prefix_for};
use crate::api::grpc::methods::{self, Kind};
use crate::api::grpc::unary::warn_of_alteration;
use crate::api::{Context, DEFAULT_TIMEOUT, time_allowed};
use crate::driver::{Mailbox, Parcel};
use crate::os::clock;
use crate::server::auth::{Revocable, rights_changed};
use crate::server::limits::buffers::{ARRIVAL_LIMIT, FREE_BYTES, Sheddable, grow, overdue};

/// The search follows as many without a pause.
const MOST_HINTS: u8 = 2;
/// After an answer that was too long to be relayed, so many reads go straight to the search, so that few are made twice.
const LONG_READS: u8 = 32;

/// What a call's own headers say.
pub struct Opening {
    pub kind: Kind,
    pub timeout: Option<Duration>,
    pub fingerprint: Option<u32>,
}

pub struct Unary {
    terms: Arc<Terms>,
    opening: Opening,
    began: Moment,
    /// Its message, once that is whole.
    request: Vec<u8>,
    stage: Stage,
    /// The call's own room, and what counts it among the unary writes.
    permit: Option<Permit>,
    counted: Option<Permit>,
    /// Of `request`, which may wait here for seconds before it is used again.
    checksum: u32,
    shard: ShardId,
    hints: u8,
}

enum Stage {
    /// With the room that its message takes, once it has one.
    Arriving(Reassembly, Option<Option<Permit>>),
    /// For want of room for writes. A caller who is waiting sends no retry.
    Refused,
    Here(Arc<Mailbox>),
    There(NodeId),
}

impl Unary {
    pub fn new(terms: Arc<Terms>, opening: Opening, permit: Permit) -> Unary {
        Unary {
            terms,
            opening,
            began: clock::moment(),
            request: Vec::new(),
            stage: Stage::Arriving(Reassembly::default(), None),
            permit: Some(permit),
            counted: None,
            checksum: 0,
            shard: ShardId(0),
            hints: 0,
        }
    }

    /// Starts to load what it lets go of when it ends.
    #[inline]
    pub(super) fn prefetch(&self, reach: Reach) {
        if reach == Reach::Near {
            prefetch_shared(&self.terms);
            self.permit.iter().for_each(Permit::prefetch);
            if let Stage::Here(mailbox) = &self.stage {
                prefetch_shared(mailbox);
            }
        }
    }

    pub(super) fn run(&mut self, round: &mut Round, turn: &mut Turn) {
        let error = match self.stage {
            Stage::Arriving(..) => {
                return self.receive(round, turn).unwrap_or_else(|it| self.end(Err(it), turn));
            }
            _ if turn.alarm.is_some() => return,
            Stage::Refused => Error::Overloaded(Limit::Requests),
            Stage::Here(_) => Error::Interrupted,
            Stage::There(_) => {
                round.relays.note_leader(self.shard, None);
                Error::Interrupted
            }
        };
        self.fail(error, turn);
    }

    fn receive(&mut self, round: &mut Round, turn: &mut Turn) -> Result<(), Status> {
        let Stage::Arriving(reassembly, room) = &mut self.stage else {
            unreachable!("it is arriving")
        };
        let (mut input, buffers) = (turn.request, &self.terms.context.buffers);
        if self.terms.is_revoked() {
            return Err(rights_changed());
        }
        // Any further message is ignored.
        while let Some(message) = reassembly.next(&mut input, buffers)? {
            match message {
                _ if room.is_some() => {}
                Message::Gathered(bytes, permit) => {
                    (self.request, *room) = (bytes, Some(Some(permit)))
                }
                Message::InPlace(bytes) => {
                    let mut permit = (bytes.len() >= FREE_BYTES).then(|| buffers.permit());
                    permit
                        .iter_mut()
                        .try_for_each(|it| grow(it, bytes.len()))
                        .map_err(status_from_error)?;
                    self.request = round.spare_buffers.pop().unwrap_or_default();
                    self.request.extend_from_slice(bytes);
                    *room = Some(permit);
                }
            }
        }
        let start = if room.is_some() { &self.request[..] } else { reassembly.start() };
        if self.opening.kind.is_write() && self.counted.is_none() && !start.is_empty() {
            let timeout = self.opening.timeout.unwrap_or(DEFAULT_TIMEOUT);
            self.counted =
                admission::admit_write(start, &self.terms, timeout, turn.behind_for).ok();
            if self.counted.is_none() {
                self.hold_refusal(turn);
                return Ok(());
            }
        }
        if !turn.has_request_ended {
            let due_at = self.began + ARRIVAL_LIMIT;
            let is_overdue =
                turn.alarm.replace(clock::instant(due_at)).is_none() && due_at <= clock::moment();
            return if is_overdue { Err(overdue()) } else { Ok(()) };
        }
        reassembly.check_finished()?;
        room.as_ref().ok_or_else(|| Status::internal("the request has no message"))?;
        *turn.alarm = Some(clock::instant(self.deadline()));
        self.start(round, turn).map_err(status_from_error)
    }

    fn hold_refusal(&mut self, turn: &mut Turn) {
        let delay = delay_for(self.opening.timeout.unwrap_or(DEFAULT_TIMEOUT));
        *turn.alarm = Some(clock::instant(clock::moment() + delay));
        (self.stage, self.request, self.counted) = (Stage::Refused, Vec::new(), None);
    }

    fn deadline(&self) -> Moment {
        self.began + time_allowed(self.opening.timeout)
    }

    fn start(&mut self, round: &mut Round, turn: &mut Turn) -> Result<(), Error> {
        let (context, kind) = (&self.terms.context, self.opening.kind);
        let may_stay = self.request.len() < FREE_BYTES
            && self.opening.fingerprint.is_none()
            && !(context.is_relayed && context.may_forward);
        let request = &self.request[..];
        let message = may_stay.then(|| PlainMessage::of_one(kind.field(), 0, request)).flatten();
        let Some(call) = message.as_ref().and_then(|it| it.encoded_calls().next()) else {
            return self.search(None, round, turn);
        };
        // Before any forwarding, since a leader of an earlier release takes this node's word.
        context.pass.as_ref().map_or(Ok(()), |pass| match kind.is_write() {
            true => pass.check_write(call.partition()),
            false => pass.check(Role::Read, call.partition()),
        })?;
        let membership = round.membership.as_ref().ok_or(Error::NotLeader { leader: None })?;
        self.shard = membership.map.tokens().shard_of(call.partition());
        context.name.check_shard(self.shard)?;
        if kind.is_write() && call.request_id().is_empty() {
            // Every attempt must carry the same one.
            drop(message);
            shedding::set_request_id(&mut self.request, RequestId::generate());
            return self.start(round, turn);
        }
        let (us, first) = match context.may_forward {
            true => (membership.node, round.relays.first_stop(self.shard, membership)),
            false => (membership.node, Some(membership.node)),
        };
        self.checksum = crc32fast::hash(request);
        let outcome = match (first, &message) {
            (Some(node), Some(message))
                if node == us && round.front.may_count_here(context, self.shard) =>
            {
                round.ask_host(message, context, self.deadline(), turn.stream).map(Stage::Here)
            }
            (Some(node), _) if node != us && self.may_relay() => self.relay(node, round, turn),
            _ => {
                drop(message);
                return self.search(None, round, turn);
            }
        };
        drop(message);
        self.wait(first.expect("it was asked"), outcome, round, turn)
    }

    fn may_relay(&self) -> bool {
        let count_down = |left: u8| left.checked_sub(1);
        self.opening.kind.is_write()
            || self.terms.long_reads.fetch_update(Relaxed, Relaxed, count_down).is_err()
    }

    fn relay(&self, node: NodeId, round: &mut Round, turn: &Turn) -> Result<Stage, Error> {
        let call = Outbound {
            kind: self.opening.kind,
            request: &self.request,
            checksum: self.checksum,
            deadline: self.deadline(),
        };
        let address = round.address_of(turn.stream);
        round.relays.send(node, call, &self.terms.context, address).map(|()| Stage::There(node))
    }

    /// For the outcome of an attempt at `node`, unless that could not be made.
    fn wait(
        &mut self,
        node: NodeId,
        attempt: Result<Stage, Error>,
        round: &mut Round,
        turn: &mut Turn,
    ) -> Result<(), Error> {
        match attempt {
            Ok(stage) => self.stage = stage,
            Err(error) => self.go_on(node, error, round, turn)?,
        }
        Ok(())
    }

    pub(super) fn on_parcel(&mut self, parcel: Parcel, round: &mut Round, turn: &mut Turn) {
        let Stage::Here(mailbox) = &self.stage else { unreachable!("an attempt gets one reply") };
        let mut long = EncodedReplies::default();
        let mut replies =
            match (parcel.count == 0).then(|| mailbox.take_reply().expect("it has come")) {
                None => parcel.replies,
                Some(Reply::Failed(error)) => return self.on_outcome(Err(error), round, turn),
                Some(reply) => {
                    long.push(0, reply);
                    long.members()
                }
            };
        let (_, outcome) = next_reply(&mut replies).expect("it was encoded here");
        self.on_outcome(outcome, round, turn);
    }

    pub(super) fn on_outcome(
        &mut self,
        outcome: Result<&[u8], Error>,
        round: &mut Round,
        turn: &mut Turn,
    ) {
        let (asked, is_relayed) = match std::mem::replace(&mut self.stage, Stage::Refused) {
            Stage::There(node) => (node, true),
            Stage::Here(mailbox) => {
                round.keep_mailbox(mailbox);
                (round.membership.as_ref().map_or(NodeId(0), |it| it.node), false)
            }
            _ => unreachable!("an attempt gets one reply"),
        };
        if self.hints > 0 && !outcome.as_ref().is_err_and(may_lead_elsewhere) {
            round.relays.note_leader(self.shard, Some(asked));
        }
        match outcome {
            Ok(reply) => {
                round.keep_buffer(std::mem::take(&mut self.request));
                self.succeed(reply, turn);
            }
            Err(Error::Overloaded(Limit::Requests))
                if is_relayed && self.opening.kind.is_write() =>
            {
                self.hold_refusal(turn);
            }
            Err(error) => {
                self.go_on(asked, error, round, turn).unwrap_or_else(|it| self.fail(it, turn))
            }
        }
    }

    /// Returns the error if that is the call's answer.
    fn go_on(
        &mut self,
        asked: NodeId,
        error: Error,
        round: &mut Round,
        turn: &mut Turn,
    ) -> Result<(), Error> {
        if !self.terms.context.may_forward || !may_lead_elsewhere(&error) {
            return Err(error);
        }
        round.relays.note_leader(self.shard, None);
        if crc32fast::hash(&self.request) != self.checksum {
            warn_of_alteration();
            // Clients retry either, from their own copy.
            return Err(if error.is_outcome_unknown() { error } else { Error::NoQuorum });
        }
        let membership = round.membership.as_ref().ok_or(error.clone())?;
        let attempt = match error {
            Error::NotLeader { leader: Some(node) } if node == asked => {
                self.terms.long_reads.store(LONG_READS, Relaxed);
                None
            }
            _ if self.hints >= MOST_HINTS => None,
            Error::NotLeader { leader: Some(node) } if node == membership.node => {
                let message = PlainMessage::of_one(self.opening.kind.field(), 0, &self.request);
                let (message, context) = (message.expect("it was plain"), &self.terms.context);
                Some((
                    node,
                    round
                        .ask_host(&message, context, self.deadline(), turn.stream)
                        .map(Stage::Here),
                ))
            }
            Error::NotLeader { leader: Some(node) }
                if round.relays.is_open(node, &membership.map) && self.may_relay() =>
            {
                Some((node, self.relay(node, round, turn)))
            }
            _ => None,
        };
        self.hints += 1;
        match attempt {
            Some((node, attempt)) => self.wait(node, attempt, round, turn),
            None => self.search(Some((asked, error)), round, turn),
        }
    }

    fn search(
        &mut self,
        earlier: Option<(NodeId, Error)>,
        round: &Round,
        turn: &mut Turn,
    ) -> Result<(), Error> {
        let (deadline, fingerprint) = (self.deadline(), self.opening.fingerprint);
        let is_in_doubt = self.opening.kind.is_write()
            && earlier.as_ref().is_some_and(|(_, error)| error.is_outcome_unknown());
        let context = Context { deadline, fingerprint, earlier, ..self.terms.context.clone() };
        let (front, membership) = (round.front.clone(), round.membership().cloned());
        let request = self.opening.kind.decode(std::mem::take(&mut self.request).into());
        // Until the search runs, nothing else counts a large request.
        let stage = std::mem::replace(&mut self.stage, Stage::Refused);
        let answer = async move {
            drop(stage);
            let request = request?;
            let response = async { front.unary(&context, &membership?, request).await }.await;
            // It may have been refused before the search began, as when its user's rights have changed.
            let response = response.map_err(|it| if is_in_doubt { after_doubt(it) } else { it });
            Ok(encode_fields(&response.map_err(status_from_error)?))
        };
        self.hand_over(answer, turn);
        Ok(())
    }

    fn succeed(&mut self, reply: &[u8], turn: &mut Turn) {
        let prefix = prefix_for(reply.len());
        if turn.fits(prefix.len() + reply.len()) && !self.terms.is_revoked() {
            turn.send_headers(&HEADERS);
            turn.send_now(&[&prefix, reply]);
            return turn.end(&SUCCESS);
        }
        // It is charged now, since a future is not polled until the output has room.
        let mut permit = self.terms.context.buffers.permit();
        let room = match self.opening.kind.is_write() {
            true => Ok(()),
            false => grow(&mut permit, reply.len()).map_err(status_from_error),
        };
        let answer = room.map(|()| [&prefix, reply].concat().into());
        self.hand_over(async move { (answer, permit).0 }, turn);
    }

    fn fail(&mut self, error: Error, turn: &mut Turn) {
        // A read has no outcome to be in doubt of.
        let is_late_read = error == Error::Interrupted && !self.opening.kind.is_write();
        self.end(
            Err(status_from_error(if is_late_read { Error::DeadlinePassed } else { error })),
            turn,
        );
    }

    fn end(&mut self, answer: Result<Bytes, Status>, turn: &mut Turn) {
        self.hand_over(std::future::ready(answer), turn);
    }

    fn hand_over(
        &mut self,
        answer: impl Future<Output = Result<Bytes, Status>> + Send + 'static,
        turn: &mut Turn,
    ) {
        let (buffers, pass) = (self.terms.context.buffers.clone(), self.terms.context.pass.clone());
        let sheddable = if self.opening.kind.is_write() { Sheddable::No } else { Sheddable::Yes };
        let (permit, counted) = (self.permit.take(), self.counted.take());
        turn.hand_over(Box::pin(answer.map(move |answer| {
            drop(counted);
            buffers.send(
                methods::respond(answer).map(|body| Revocable { body, pass }),
                sheddable,
                permit,
            )
        })));
    }
}
