//! The calls of `Store.Stream`, which has any number in each message.
//!
//! Those that find no room are [shed](super::admission) first. What is left of a plain message goes to the workers as
//! its bytes. Any other is decoded here, so that neither a hostile message nor an overload costs a loop anything extra.

use std::sync::Arc;

use flotilla_multiraft::admission::{Load, OVERHEAD_BYTES};
use flotilla_proto::{PlainMessage, v1};
use flotilla_types::prefetch::prefetch_counts;
use flotilla_types::{Error, Moment, TokenMap};
use tonic::Status;

use super::admission::{self, CALLS_PER_MESSAGE, timeout_of};
use super::gathering::Caller;
use super::paced_refusals::PacedRefusals;
use super::reassembly::Message;
use super::stream::Calls;
use super::{Round, Terms, Turn};
use crate::api::Context;
use crate::api::grpc::encoded_replies::EncodedReplies;
use crate::driver::{Call, Mailbox, Parcel};
use crate::os::clock;
use crate::server::limits::refusals::{self, refuse};

pub struct Batched {
    mailbox: Arc<Mailbox>,
    /// The mailbox may have replies.
    has_mail: bool,
    /// From the tray.
    replies: EncodedReplies,
    refusals: PacedRefusals,
    pings: usize,
    unanswered: usize,
}

impl Calls for Batched {
    fn take(
        &mut self,
        message: Message,
        terms: &Terms,
        round: &mut Round,
        _: &Turn,
    ) -> Result<(), Status> {
        let context = &terms.context;
        let may_serve = !round.front.host.is_cut_off();
        let shed =
            may_serve.then(|| admission::shed(&message, &context.account, &mut self.refusals));
        let Some(shed) = shed.flatten() else {
            self.pings += usize::from(self.take_calls(message, context, round)? == 0);
            return Ok(());
        };
        let limit = context.account.refuse_calls();
        // First, since a message that is malformed gets no replies.
        self.take_calls(Message::InPlace(&shed.kept), context, round)?;
        refusals::count(limit, shed.refused_tags.len());
        let refusal = Error::Overloaded(limit);
        self.refusals.waiting.push_all(shed.refused_tags.into_iter(), refusal);
        Ok(())
    }

    fn next_replies(&mut self, round: &Round) -> Option<Vec<u8>> {
        if self.pings > 0 {
            let pong = round.finish(EncodedReplies::default());
            return Some(pong.repeat(std::mem::take(&mut self.pings)));
        }
        loop {
            if let Some(refusals) = self.refusals.take_due(clock::moment) {
                return Some(round.finish(refusals));
            }
            if self.replies.count() > 0 {
                self.mailbox.on_tray_emptied();
                return Some(round.finish(std::mem::take(&mut self.replies)));
            }
            let mail = self.has_mail.then(|| self.mailbox.take_encoded()).flatten();
            self.has_mail = mail.is_some();
            let (replies, refusals) = mail?;
            self.unanswered -= replies.count() + refusals.count();
            self.refusals.waiting.append(refusals);
            self.replies = replies;
        }
    }

    fn due_at(&self) -> Option<Moment> {
        self.refusals.due_at()
    }

    fn are_answered(&self) -> bool {
        self.unanswered == 0 && self.refusals.is_empty()
    }
}

impl Batched {
    pub(super) fn new(Terms { context, .. }: &Terms, round: &Round, stream: u32) -> Batched {
        let mailbox = Mailbox::for_stream(&context.buffers);
        Batched {
            mailbox: Arc::new(mailbox.with_tray(&round.tray, round.address_of(stream))),
            has_mail: false,
            replies: EncodedReplies::default(),
            refusals: PacedRefusals::new(context.buffers.permit()),
            pings: 0,
            unanswered: 0,
        }
    }

    #[inline]
    pub(super) fn prefetch(&self) {
        prefetch_counts(Arc::as_ptr(&self.mailbox));
    }

    pub(super) fn on_parcel(&mut self, Parcel { count, replies, .. }: Parcel, round: &mut Round) {
        if count > 0 && self.replies.count() == 0 {
            self.replies = EncodedReplies::within(std::mem::take(&mut round.spare_message));
        }
        self.has_mail |= count == 0;
        self.unanswered -= count;
        self.replies.extend(replies, count);
    }

    /// Returns how many calls it had. With none it is a ping.
    fn take_calls(
        &mut self,
        message: Message,
        context: &Context,
        round: &mut Round,
    ) -> Result<usize, Status> {
        let tokens = tokens(round);
        // Only a decoded call can be judged by its shard.
        if !context.name.may_be_refused()
            && let Some(mut message) = PlainMessage::check(&*message)
        {
            let count = message.call_count();
            match tokens {
                Ok(tokens) => self.submit_plain(message, &tokens, context, round),
                Err(error) => self.refusals.waiting.push_all(message.split_off(0), error),
            }
            return Ok(count);
        }
        let message: v1::StreamRequest = flotilla_proto::decode(message.into_bytes())?;
        let count = message.calls.len();
        if count > CALLS_PER_MESSAGE {
            return Err(Status::invalid_argument("a message holds too many calls"));
        }
        self.submit_decoded(message, tokens, context, round);
        Ok(count)
    }

    fn submit_plain(
        &mut self,
        mut message: PlainMessage<&[u8]>,
        tokens: &TokenMap,
        context: &Context,
        round: &mut Round,
    ) {
        if let Some(admitted) =
            admission::admit_first(&mut message, &context.account, &mut self.refusals)
        {
            let deadline = clock::moment() + timeout_of(message.timeout_ms());
            let caller = Caller { pass: &context.pass, deadline, mailbox: &self.mailbox };
            round.gather(&message, admitted, caller, tokens);
            self.unanswered += message.call_count();
        }
    }

    fn submit_decoded(
        &mut self,
        message: v1::StreamRequest,
        tokens: Result<TokenMap, Error>,
        context @ Context { account, pass, name, .. }: &Context,
        round: &mut Round,
    ) {
        let mut admitted = account.admit(Load::default()).expect("nothing always fits");
        let mut admit = |call: v1::Call| {
            let tag = call.tag;
            account.check(Load::one(OVERHEAD_BYTES)).map_err(|limit| (tag, refuse(limit)))?;
            let tokens = tokens.as_ref().map_err(|error| (tag, error.clone()))?;
            let audit = |request: &_| crate::audit::note_write(context, request);
            let call = Call::check_and_show(call, pass.as_deref(), tokens, audit)?;
            name.check_shard(call.shard).map_err(|error| (tag, error))?;
            admitted.add(call.operation.cost()).map(|()| call).map_err(|limit| (tag, refuse(limit)))
        };
        let mut calls = Vec::new();
        for call in message.calls {
            match admit(call) {
                Ok(call) => calls.push(call),
                Err((tag, error)) => self.refusals.waiting.push_all([tag].into_iter(), error),
            }
        }
        let is_read =
            |call: &&Call| matches!(call.operation, flotilla_multiraft::Operation::Read(_));
        admitted.count_reads(calls.iter().filter(is_read).count());
        // First, so that each shard gets its calls in the order of the stream.
        round.submit();
        self.unanswered += calls.len();
        let deadline = clock::moment() + timeout_of(message.timeout_ms);
        round.front.host.submit(calls, admitted, deadline, &self.mailbox);
    }
}

/// Looked up for each message, since a stream outlasts many maps.
fn tokens(round: &mut Round) -> Result<TokenMap, Error> {
    round.check_running()?;
    if round.front.host.is_cut_off() {
        return Err(Error::NoQuorum);
    }
    Ok(round.membership()?.map.tokens().clone())
}
