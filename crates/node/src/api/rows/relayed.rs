//! The calls that another node [passes on](super::relays), as their leader takes them.
//!
//! Each is admitted as the unary call that it was, and takes the room of its own user. It is authorised again here.
//!
//! The replies of all users leave in one line, so a long answer would hold up everybody's. It is not sent. In its place this
//! node names itself as the leader, and the first node asks again by a call of its own, which takes turns on the link.

use std::sync::Arc;

use flotilla_multiraft::Reply;
use flotilla_multiraft::admission::{Load, Permit};
use flotilla_proto::PlainMessage;
use flotilla_types::Error;
use foldhash::HashMap;
use tonic::Status;

use super::reassembly::Message;
use super::relays::Envelope;
use super::stream::Calls;
use super::{Round, Terms, Turn, admission};
use crate::api::grpc::encoded_replies::EncodedReplies;
use crate::api::grpc::methods::Kind;
use crate::api::grpc::unary::warn_of_alteration;
use crate::api::{Context, Shown, time_allowed};
use crate::driver::{Mailbox, Parcel};
use crate::os::clock;
use crate::server::connection::Connection;

const LONGEST_ANSWER_BYTES: usize = 32 << 10;

pub struct Relayed {
    connection: Arc<Connection>,
    /// By their names, and by their credentials. They stand until the map changes.
    users: [HashMap<Box<[u8]>, Arc<Terms>>; 2],
    /// See [`Round::follow_map`].
    map: u64,
    /// By their tags.
    taken: HashMap<u64, Taken>,
    replies: EncodedReplies,
    /// What their users are charged for `replies`.
    charges: Vec<Permit>,
}

struct Taken {
    mailbox: Arc<Mailbox>,
    terms: Arc<Terms>,
    permit: Permit,
    _counted: Option<Permit>,
}

impl Calls for Relayed {
    fn take(
        &mut self,
        message: Message,
        terms: &Terms,
        round: &mut Round,
        turn: &Turn,
    ) -> Result<(), Status> {
        let call = Envelope::parse(&message)
            .ok_or_else(|| Status::internal("a relayed call is cut short"))?;
        let terms = self.terms_of(call.user, terms, round);
        match terms.and_then(|terms| self.start(&call, terms, round, turn)) {
            Ok(taken) => _ = self.taken.insert(call.tag, taken),
            Err(error) => self.replies.push_all([call.tag].into_iter(), error),
        }
        Ok(())
    }

    fn next_replies(&mut self, round: &Round) -> Option<Vec<u8>> {
        (self.replies.count() > 0).then(|| {
            self.charges.clear();
            round.finish(std::mem::take(&mut self.replies))
        })
    }

    fn are_answered(&self) -> bool {
        self.taken.is_empty()
    }
}

impl Relayed {
    pub(super) fn new(connection: Arc<Connection>) -> Relayed {
        let (users, taken, replies, charges) = Default::default();
        Relayed { connection, users, map: 0, taken, replies, charges }
    }

    fn terms_of(
        &mut self,
        user: Shown,
        stream: &Terms,
        round: &mut Round,
    ) -> Result<Arc<Terms>, Error> {
        let map = round.follow_map();
        if std::mem::replace(&mut self.map, map) != map {
            self.users.iter_mut().for_each(HashMap::clear);
        }
        let (known, key) = match user {
            // A node that is not secured has no users, and anybody could fill the table.
            _ if stream.context.pass.is_none() => (&mut self.users[0], &[][..]),
            Shown::Name(name) => (&mut self.users[0], name),
            Shown::Credential(credential) => (&mut self.users[1], credential),
        };
        if let Some(terms) = known.get(key).filter(|it| !it.is_revoked()) {
            return Ok(terms.clone());
        }
        round.front.check_sender(stream.context.sender, &round.membership()?.map)?;
        let pass = self.connection.judge(user)?.or_else(|| stream.context.pass.clone());
        let (account, buffers) = self.connection.room_of(pass.as_ref());
        let terms = Terms::new(Context { account, buffers, pass, ..stream.context.clone() }, true);
        Ok(known.entry(key.into()).insert_entry(terms.into()).get().clone())
    }

    fn start(
        &self,
        call: &Envelope,
        terms: Arc<Terms>,
        round: &mut Round,
        turn: &Turn,
    ) -> Result<Taken, Error> {
        let (&Envelope { tag, timeout, field, request, .. }, context) = (call, &terms.context);
        if crc32fast::hash(request) != call.checksum {
            warn_of_alteration();
            return Err(Error::NoQuorum);
        }
        let permit = self.connection.slot.admit_relayed(context.pass.as_ref())?;
        // One that is not plain for this release goes by the search.
        let message = PlainMessage::of_one(field, tag, request).ok_or(Error::NoQuorum)?;
        let admit_write = || admission::admit_write(request, &terms, timeout, turn.behind_for);
        let counted = Kind::is_write_field(field).then(admit_write).transpose()?;
        if context.name.may_be_refused() {
            let tokens = round.membership()?.map.tokens();
            message
                .encoded_calls()
                .try_for_each(|it| context.name.check_shard(tokens.shard_of(it.partition())))?;
        }
        let deadline = clock::moment() + time_allowed(Some(timeout));
        let mailbox = round.ask_host(&message, context, deadline, turn.stream)?;
        Ok(Taken { mailbox, terms, permit, _counted: counted })
    }

    pub(super) fn on_parcel(&mut self, Parcel { tag, count, replies }: Parcel, round: &mut Round) {
        let Some(Taken { mailbox, terms, permit, .. }) = self.taken.remove(&tag) else { return };
        self.charges.push(permit);
        self.replies.extend(replies, count);
        // Only a peer that uses a tag twice can leave the mailbox empty.
        if let Some(reply) = (count == 0).then(|| mailbox.take_reply()).flatten() {
            let leader = round.membership.as_ref().map(|it| it.node);
            let is_long = reply.answer_bytes() > LONGEST_ANSWER_BYTES;
            let reply = if is_long {
                terms.context.account.uncount_call();
                Reply::Failed(Error::NotLeader { leader })
            } else {
                reply
            };
            let (mut charge, before) = (terms.context.buffers.permit(), self.replies.byte_count());
            self.replies.push(tag, reply);
            charge.resize(Load::bytes(self.replies.byte_count() - before));
            self.charges.push(charge);
        }
        round.keep_mailbox(mailbox);
    }
}
