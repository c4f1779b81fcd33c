//! A call whose request is many messages of calls, and whose answer is their replies.
//!
//! It ends once no more calls will be taken and all are answered. So an error that ends it speaks only for the
//! calls that it never took. Requests are read only while replies are being sent, so a client that stops reading
//! stops being served, and holds a bounded amount of memory.

use flotilla_http2::Block;
use flotilla_multiraft::admission::Permit;
use flotilla_types::Moment;
use tonic::Status;

use super::reassembly::{Message, Reassembly};
use super::{HEADERS, Round, SUCCESS, Terms, Turn};
use crate::api::grpc::framing::trailers_of;
use crate::os::clock;
use crate::server::limits::buffers::{Sheddable, overdue};

/// What a stream carries.
pub trait Calls {
    /// After an error, none of the message's calls has been taken, and no later message is.
    fn take(
        &mut self,
        message: Message,
        terms: &Terms,
        round: &mut Round,
        turn: &Turn,
    ) -> Result<(), Status>;

    /// Whole messages, with their prefixes.
    fn next_replies(&mut self, round: &Round) -> Option<Vec<u8>>;

    /// When there will be replies that are being held back now.
    fn due_at(&self) -> Option<Moment> {
        None
    }

    fn are_answered(&self) -> bool;
}

pub struct Stream<C> {
    pub(super) calls: C,
    pub(super) terms: Terms,
    _permit: Permit,
    has_begun: bool,
    /// `None` once no more are taken.
    requests: Option<Reassembly>,
    /// Why not, if a message was refused.
    failure: Option<Box<Status>>,
}

impl<C: Calls> Stream<C> {
    pub(super) fn new(terms: Terms, permit: Permit, calls: C) -> Stream<C> {
        let requests = Some(Reassembly::default());
        Stream { calls, terms, _permit: permit, has_begun: false, requests, failure: None }
    }

    pub(super) fn run(&mut self, round: &mut Round, turn: &mut Turn) {
        if self.terms.is_revoked() {
            return turn.reset();
        }
        if !std::mem::replace(&mut self.has_begun, true) {
            turn.send_headers(&HEADERS);
        }
        round.follow_map();
        if let Err(failure) = self.take_requests(round, turn) {
            // What else the client sends is dropped, so that it holds no memory and no window meanwhile.
            (self.requests, self.failure) = (None, Some(failure.into()));
        }
        while turn.has_room()
            && let Some(replies) = self.calls.next_replies(round)
        {
            if let Err(refusal) = self.send(replies, round, turn) {
                return turn.end(&Block::new(None, &trailers_of(&refusal)));
            }
        }
        let arrival = self.requests.as_ref().and_then(Reassembly::due_at);
        *turn.alarm = arrival.into_iter().chain(self.calls.due_at()).min().map(clock::instant);
        if !turn.has_room() {
            turn.run_again();
        } else if self.requests.is_none() && self.calls.are_answered() {
            match &self.failure {
                Some(failure) => turn.end(&Block::new(None, &trailers_of(failure))),
                None => turn.end(&SUCCESS),
            }
        }
    }

    fn take_requests(&mut self, round: &mut Round, turn: &Turn) -> Result<(), Status> {
        let (Some(requests), mut input) = (&mut self.requests, turn.request) else { return Ok(()) };
        if input.is_empty() && requests.due_at().is_some_and(|at| at <= clock::moment()) {
            return Err(overdue());
        }
        while let Some(message) = requests.next(&mut input, &self.terms.context.buffers)? {
            self.calls.take(message, &self.terms, round, turn)?;
        }
        if turn.has_request_ended {
            requests.check_finished()?;
        }
        if turn.has_request_ended || turn.is_closing && round.front.closing.is_cancelled() {
            self.requests = None;
        }
        Ok(())
    }

    fn send(&self, replies: Vec<u8>, round: &mut Round, turn: &mut Turn) -> Result<(), Status> {
        let context = &self.terms.context;
        match turn.fits(replies.len()) {
            true => {
                turn.send_now(&[&replies]);
                round.keep_message(replies);
            }
            false => turn.send(
                context
                    .buffers
                    .weigh(replies.into(), Sheddable::for_outcomes(context.pass.as_deref()))?,
            ),
        }
        Ok(())
    }
}
