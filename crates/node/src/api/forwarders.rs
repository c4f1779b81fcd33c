//! How far a secured node believes another that passes a call on: only as to which credential was shown.
//!
//! The other node's users may be out of date, for ever if it has been removed. So the call runs under this node's pass
//! for that credential. Where this node may be the one that is behind, it fetches the map, and its refusal is one
//! after which the search for a leader goes on.

use std::sync::Arc;
use std::time::Duration;

use flotilla_placement::{ClusterMap, NodeState};
use flotilla_security::{FROM_NODE, Pass, Security, credential};
use flotilla_types::{Error, FormatVersion, NodeId};
use tonic::metadata::MetadataMap;

use super::Front;

const LEAST_BETWEEN_FETCHES: Duration = Duration::from_secs(1);

/// What a node says of its caller.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shown<'a> {
    /// Empty if the caller is no user.
    Name(&'a [u8]),
    Credential(&'a [u8]),
}

pub(super) fn sender_in(headers: &MetadataMap) -> Option<NodeId> {
    headers.get(FROM_NODE)?.to_str().ok()?.parse().ok().map(NodeId)
}

impl Front {
    /// `None` if the call is for no user.
    pub fn judge(&self, security: &Security, shown: Shown) -> Result<Option<Arc<Pass>>, Error> {
        let pass = match shown {
            Shown::Name([]) => return Ok(None),
            // A name does not say whether its token has been revoked, and by then every member says more.
            Shown::Name(_) if self.with_membership(|it| it.map.format())? >= FormatVersion::V8 => {
                return Err(Error::NoQuorum);
            }
            Shown::Name(name) => security.admit_forwarded(&credential(name, None)),
            Shown::Credential(it) => security.admit_forwarded(&String::from_utf8_lossy(it)),
        };
        if matches!(pass, Err(Error::NoQuorum)) {
            self.map_may_be_old.notify_one();
        }
        pass.map(Some)
    }

    pub(super) fn check_sender(&self, node: Option<NodeId>, map: &ClusterMap) -> Result<(), Error> {
        match node.map(|id| map.node(id).map(|seat| seat.state)) {
            Some(Some(NodeState::Removed)) => Err(Error::NoQuorum),
            Some(None) => {
                self.map_may_be_old.notify_one();
                Err(Error::NoQuorum)
            }
            Some(Some(_)) | None => Ok(()),
        }
    }

    /// If so, no other node takes its calls for long.
    pub(super) fn is_removed(&self) -> bool {
        self.with_membership(|it| it.state() == NodeState::Removed).unwrap_or(false)
    }

    pub async fn fetch_maps_for_forwarders(&self) {
        loop {
            self.map_may_be_old.notified().await;
            if self.membership().is_ok() {
                self.control.refresh_map().await;
            }
            tokio::time::sleep(LEAST_BETWEEN_FETCHES).await;
        }
    }
}
