//! Calls for which a node works in its own name: it dials other nodes, or reads and writes as a client of the cluster.
//!
//! No loop sees such a call, so it is admitted here. It counts toward its user's ceiling,
//! and a user has only a few of each method under way. The rest wait for those, and so delay no other user's.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use flotilla_control::not_begun;
use flotilla_multiraft::admission::Load;
use flotilla_proto::status_from_error;
use flotilla_types::Limit;
use http_body_util::BodyExt;
use hyper::body::Body;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tonic::Status;

use super::buffers::PREFIX_BYTES;
use super::refusals::refuse;
use crate::api::Origin;

const AT_ONCE: usize = 4;

/// Each with the limit at which it is refused if it gets no turn. `None` if it takes none, since it has no end, or
/// is paced by its service.
const METHODS: [(&str, Option<Limit>); 6] = [
    ("/flotilla.v1.Admin/Locate", None),
    ("/flotilla.v1.Admin/SetMaxAges", Some(Limit::Directory)),
    ("/flotilla.v1.Groups/Consume", None),
    ("/flotilla.v1.Groups/DeleteGroup", Some(Limit::Requests)),
    ("/flotilla.v1.Groups/ListGroups", Some(Limit::Requests)),
    ("/flotilla.v1.Groups/ResetGroup", Some(Limit::Requests)),
];

#[derive(Default)]
pub struct Errands {
    /// By method and user. Each lasts for as long as a call has a turn there, or waits for one.
    lines: Mutex<HashMap<(&'static str, String), Weak<Semaphore>>>,
}

impl Errands {
    /// If the call takes a turn, it returns that with the request, which it has read from `body`. Keep the turn and
    /// `body`, which pays for the request, until the call has been answered. Any other method is let through.
    pub async fn admit(
        &self,
        path: &str,
        Origin { account, pass, .. }: &Origin,
        body: &mut (impl Body<Data = Bytes, Error = Status> + Unpin),
        patience: Duration,
    ) -> Result<Option<(OwnedSemaphorePermit, Bytes)>, Status> {
        let Some(&(method, limit)) = METHODS.iter().find(|it| it.0 == path) else {
            return Ok(None);
        };
        let refusal = |limit| not_begun(status_from_error(refuse(limit)));
        account.admit(Load::requests(1)).map_err(refusal)?;
        let Some(limit) = limit else { return Ok(None) };
        // First, or a caller could keep its turn by sending slowly.
        let request = first_message(body).await?;
        let line = self.line(method, pass.as_ref().map_or("", |pass| &pass.user));
        let turn = timeout(patience, line.acquire_owned()).await.map_err(|_| refusal(limit))?;
        Ok(Some((turn.expect("it is never closed"), request)))
    }

    fn line(&self, method: &'static str, user: &str) -> Arc<Semaphore> {
        let (mut lines, key) = (self.lines.lock(), (method, user.to_string()));
        lines.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            lines.retain(|_, line| line.strong_count() > 0);
            let line = Arc::new(Semaphore::new(AT_ONCE));
            lines.insert(key, Arc::downgrade(&line));
            line
        })
    }
}

/// With its prefix, or as much of that as there is. Any further message is read, and ignored.
async fn first_message(
    body: &mut (impl Body<Data = Bytes, Error = Status> + Unpin),
) -> Result<Bytes, Status> {
    let mut message = Vec::new();
    while let Some(frame) = body.frame().await {
        message.extend_from_slice(frame?.data_ref().map_or(&[], |data| data));
        if let Some(&[_, ref length @ ..]) = message.first_chunk::<PREFIX_BYTES>() {
            message.truncate(PREFIX_BYTES + u32::from_be_bytes(*length) as usize);
        }
    }
    message.shrink_to_fit();
    Ok(message.into())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_user_waits_only_for_its_own_calls_of_the_same_method() {
        let errands = Errands::default();
        let turn = |method, user| errands.line(method, user).acquire_owned().now_or_never();
        let mut held = Vec::from_iter(std::iter::from_fn(|| turn("list", "ann")).take(100));
        assert_eq!(held.len(), AT_ONCE);
        assert!(turn("list", "bob").is_some() && turn("reset", "ann").is_some());
        held.pop();
        assert!(turn("list", "ann").is_some());

        drop(held);
        turn("list", "eve");
        assert_eq!(errands.lines.lock().len(), 1, "lines that nobody is in are forgotten");
    }
}
