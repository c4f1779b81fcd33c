//! Keys and batches, with the fields that the commands' `--json` has.

pub mod batch;
pub mod keys;

use axum::response::Response;
use flotilla_types::{Error, Guard, Mutation, RequestId, Write, Written};
use serde_json::Value;

use crate::failure::Failure;
use crate::http::call::Call;
use crate::http::target::{Params, names};

/// What a mutation and its effect take, beside their names and values.
pub const MUTATION_BYTES: usize = 128;

/// Applies a batch to the URL's partition, and replies with what `describe` makes of its effects.
async fn write(
    mut call: Call,
    guards: Vec<Guard>,
    mutations: Vec<Mutation>,
    describe: fn(&Written) -> Value,
) -> Result<Response, Failure> {
    if let Some(name) =
        ["producer-id", "stream-seq"].into_iter().find(|&it| call.headers.contains_key(it))
    {
        let why =
            format!("only a stream takes the header {name}; to write once, give a `request_id`");
        return Err(Failure::invalid(why));
    }
    call.caller.hold(MUTATION_BYTES * (guards.len() + mutations.len()))?;
    let given = Params(&call.uri).parsed("request_id")?;
    let id = given.unwrap_or_else(RequestId::generate);
    let mut write =
        Write { id, partition: names(&call.uri).0, guards, mutations: mutations.into() };
    let client = &call.caller.session.client;
    let outcome = match given {
        Some(_) => client.write(write.clone()).await,
        None => client.write_or_redate(&mut write).await,
    };
    let with_id = |error| {
        let failure = match error {
            Error::FutureRequestId if given.is_some() => Failure::invalid(error),
            _ => Failure::from(error),
        };
        failure.with_field("request_id", write.id.to_string())
    };
    let written = outcome.map_err(with_id)?;
    let mut reply = describe(&written);
    reply["shard"] = written.shard.0.into();
    reply["term"] = written.term.into();
    reply["leader"] = written.leader.0.into();
    // It is applied, so a reply that does not fit must not say otherwise.
    call.caller.json(&reply).map_err(|_| with_id(Error::Interrupted))
}
