//! Calls that come one at a time, from clients that need not know where the leaders are.

use std::time::{Duration, Instant};

use flotilla_control::Membership;
use flotilla_multiraft::admission::{Account, OVERHEAD_BYTES, Permit};
use flotilla_multiraft::{Operation, Reply};
use flotilla_proto::{Request, Response, call_unary};
use flotilla_types::{Error, NodeId};
use parking_lot::Mutex;
use tonic::Status;

use crate::api::forward::{Hop, Sought};
use crate::api::{Context, FINGERPRINT, Front};
use crate::driver::{Call, Mailbox, confine};
use crate::os::clock;
use crate::server::limits::refusals::refuse;

impl Front {
    pub(crate) async fn unary(
        &self,
        context: &Context,
        membership: &Membership,
        request: Request,
    ) -> Result<Response, Error> {
        // Before any forwarding, since a leader of an earlier release takes this node's word.
        let request = confine(context.pass.as_deref(), request)?;
        crate::audit::note_write(context, &request);
        self.run_at_leader(context, membership, request).await
    }

    /// For a request that has been authorised.
    pub(super) async fn run_at_leader(
        &self,
        context: &Context,
        membership: &Membership,
        request: Request,
    ) -> Result<Response, Error> {
        let tokens = membership.map.tokens();
        let first = Call::new(0, request.clone(), tokens);
        // A write may wait here for seconds, and is encoded again for each later attempt.
        let fingerprint = match &first.operation {
            Operation::Write(command) => context.fingerprint.or(Some(command.fingerprint().into())),
            Operation::Read(_) => None,
        };
        let shard = first.shard;
        let is_read = matches!(request, Request::Read(_));
        let sought = Sought { shard, request_bytes: bytes_of(&request), is_read };
        // Without a replica here it may never be wanted, and nothing counts its memory.
        let is_here = membership.map.possible_voters(shard).any(|it| it == membership.node);
        let mut first = is_here.then_some(first);
        let here = || {
            let call = first.take().unwrap_or_else(|| Call::new(0, request.clone(), tokens));
            async move {
                check_unaltered(&call, fingerprint)?;
                self.call_host(context, call).await
            }
        };
        let there = |hop| self.call_peer(hop, &context.account, request.clone(), fingerprint);
        match self.at_leader(&self.forwarder, context, membership, sought, here, there).await {
            Err(Error::Interrupted) if is_read => Err(Error::DeadlinePassed),
            result => result,
        }
    }

    pub async fn call_host(&self, context: &Context, call: Call) -> Result<Response, Error> {
        self.host.check_running()?;
        let (account, cost) = (&context.account, call.operation.cost());
        let admitted = match call.operation {
            Operation::Write(_) => account.admit(cost),
            Operation::Read(_) => account.admit_reads(cost, || clock::until(context.deadline)),
        };
        let admitted = admitted.map_err(refuse)?;
        let mailbox = Mailbox::for_call(&context.buffers);
        match self.host.call(call, admitted, context.deadline, mailbox).await? {
            Reply::Written(written) => Ok(Response::Written(written)),
            Reply::Answer(answer) => Ok(Response::Answer(answer)),
            Reply::Page(page) => Ok(Response::Answer(flotilla_types::Answer::Log(page.decode()))),
            Reply::Failed(error) => Err(error),
        }
    }

    async fn call_peer(
        &self,
        mut hop: Hop,
        account: &Account,
        request: Request,
        fingerprint: Option<u32>,
    ) -> Result<Response, Status> {
        let _held = hold(account, hop.node, bytes_of(&request))?;
        let mut request = hop.headers.on(request);
        if let Some(fingerprint) = fingerprint {
            request.metadata_mut().insert(FINGERPRINT, fingerprint.into());
        }
        let (ahead, began) = (account.queue_length(), Instant::now());
        let result = call_unary(&mut hop.client, request).await?;
        if fingerprint.is_some() {
            account.record_forwarded_wait(ahead, began.elapsed());
        }
        result.try_into().map_err(flotilla_proto::status_from_error)
    }
}

fn bytes_of(request: &Request) -> usize {
    match request {
        Request::Write(write) => {
            write.byte_count() + size_of_val(&write.mutations[..]) + size_of_val(&write.guards[..])
        }
        Request::Read(query) => query.byte_count(),
    }
}

/// The refusal is one that clients retry, from their own copy.
fn check_unaltered(call: &Call, fingerprint: Option<u32>) -> Result<(), Error> {
    match &call.operation {
        Operation::Write(command) if Some(command.fingerprint().into()) != fingerprint => {
            warn_of_alteration();
            Err(Error::NoQuorum)
        }
        _ => Ok(()),
    }
}

pub fn warn_of_alteration() {
    static WARNED_AT: Mutex<Option<Instant>> = Mutex::new(None);
    let mut warned_at = WARNED_AT.lock();
    if warned_at.is_none_or(|then| then.elapsed() >= Duration::from_secs(1)) {
        *warned_at = Some(Instant::now());
        tracing::warn!("a write was altered in memory, here or on the node that forwarded it");
    }
}

/// Admits a call that is on its way to another node, since it takes memory here too.
pub(super) fn hold(account: &Account, leader: NodeId, bytes: usize) -> Result<[Permit; 2], Status> {
    let admitted = account.forward(leader, OVERHEAD_BYTES + bytes);
    admitted.map_err(|limit| flotilla_proto::status_from_error(refuse(limit)))
}
