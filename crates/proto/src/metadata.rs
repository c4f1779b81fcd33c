//! The headers and trailers that `store.proto` defines.

use flotilla_types::{ClusterId, Epoch, Error, HistoryName, NodeId};
use tonic::Status;
use tonic::codegen::http::{HeaderMap, HeaderValue};
use tonic::metadata::{AsciiMetadataValue, MetadataMap};

use crate::status_from_error;

pub const CLUSTER_ID: &str = "flotilla-cluster-id";
pub const EPOCH: &str = "flotilla-epoch";
pub const NAME: &str = "flotilla-name";
pub const NODE_ID: &str = "flotilla-node-id";
pub const NO_FORWARD: &str = "flotilla-no-forward";
/// In it a node names the user whose call it passes on. Empty if there is none.
#[doc(hidden)]
pub const RELAYED_FOR: &str = "flotilla-relayed-for";
/// Beside that, which of the user's credentials was shown. Earlier releases ignore it.
#[doc(hidden)]
pub const CREDENTIAL: &str = "flotilla-credential";

pub const OUTCOME: &str = "flotilla-outcome";
pub const REASON: &str = "flotilla-reason";
pub const LEADER: &str = "flotilla-leader";
pub const LIMIT: &str = "flotilla-limit";
pub const ERROR: &str = "flotilla-error-bin";
pub const MISDIRECTED: &str = "flotilla-misdirected";

/// Makes a call that only nodes of `cluster` will accept.
pub fn pinned<T>(message: T, cluster: ClusterId) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    let id = cluster.to_string().parse().expect("hex digits are a valid header");
    request.metadata_mut().insert(CLUSTER_ID, id);
    request
}

/// Makes a call that only `node` of `cluster` will accept.
pub fn addressed<T>(message: T, cluster: ClusterId, node: NodeId) -> tonic::Request<T> {
    let mut request = pinned(message, cluster);
    request.metadata_mut().insert(NODE_ID, node.0.into());
    request
}

/// Adds the name that the caller was given, if it was given one.
pub fn named<T>(mut request: tonic::Request<T>, name: Option<HistoryName>) -> tonic::Request<T> {
    if let Some(name) = name {
        request.metadata_mut().insert(NAME, name.as_str().parse().expect("it is a valid header"));
    }
    request
}

/// For whom a node makes a call. Both are empty if it is for no user.
#[doc(hidden)]
#[derive(Clone)]
pub struct OnBehalf {
    user: AsciiMetadataValue,
    credential: AsciiMetadataValue,
}

impl OnBehalf {
    pub fn of(user: &str, credential: &str) -> OnBehalf {
        let [user, credential] =
            [user, credential].map(|it| it.parse().unwrap_or(AsciiMetadataValue::from_static("")));
        OnBehalf { user, credential }
    }

    pub fn mark(&self, headers: &mut MetadataMap) {
        headers.insert(RELAYED_FOR, self.user.clone());
        if !self.credential.is_empty() {
            headers.insert(CREDENTIAL, self.credential.clone());
        }
    }
}

/// The name that a call gives, if any.
pub fn name_in(headers: &HeaderMap) -> Result<Option<HistoryName>, Error> {
    let parse = |value: &HeaderValue| value.to_str().unwrap_or_default().parse();
    let name = headers.get(NAME).map(parse).transpose();
    name.map_err(|error| Error::Invalid(format!("{NAME}: {error}")))
}

/// Refuses a call that is pinned to a cluster other than `ours`.
pub fn check_pin(metadata: &MetadataMap, ours: ClusterId) -> Result<(), Error> {
    let Some(pin) = metadata.get(CLUSTER_ID) else { return Ok(()) };
    let pin = pin.to_str().unwrap_or_default();
    if u64::from_str_radix(pin, 16) == Ok(ours.0) {
        return Ok(());
    }
    Err(Error::Invalid(format!("the call is for cluster {pin}, but this node belongs to {ours}")))
}

/// Refuses a call that was sent by a map, if this is not the node that the map meant. The caller then
/// does as if it had reached nobody. An id of 0 means any node of the pinned cluster.
pub fn check_addressee<'a>(
    header: impl Fn(&str) -> Option<&'a str>,
    cluster: ClusterId,
    us: NodeId,
) -> Result<(), Status> {
    let Some(meant) = header(NODE_ID).and_then(|it| it.parse::<u32>().ok()) else { return Ok(()) };
    let why = if header(CLUSTER_ID).is_some_and(|it| u64::from_str_radix(it, 16) != Ok(cluster.0)) {
        "the node at this address belongs to another cluster".into()
    } else if meant != 0 && meant != us.0 {
        format!("the node at this address is not node {meant}")
    } else {
        return Ok(());
    };
    let mut refusal = status_from_error(Error::NoQuorum);
    refusal.metadata_mut().insert(MISDIRECTED, 1.into());
    Err(Status::with_metadata(refusal.code(), why, refusal.metadata().clone()))
}

/// Refuses a call whose caller has seen an epoch after `ours`. This node may be one that a recovery
/// gave up on. It may also just be late with the map, so the call is worth trying again.
pub fn check_epoch(metadata: &MetadataMap, ours: Epoch) -> Result<(), Error> {
    let Some(seen) = metadata.get(EPOCH) else { return Ok(()) };
    match seen.to_str().unwrap_or_default().parse::<u32>() {
        Ok(seen) if seen <= ours.0.into() => Ok(()),
        Ok(_) => Err(Error::NoQuorum),
        Err(_) => Err(Error::Invalid(format!("{EPOCH} must be a number"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_pinned_cluster_accepts_a_call() {
        let request = pinned((), ClusterId(0xabc));
        assert!(check_pin(request.metadata(), ClusterId(0xabc)).is_ok());
        assert!(check_pin(request.metadata(), ClusterId(0xabd)).is_err());
        assert!(check_pin(&MetadataMap::new(), ClusterId(0xabd)).is_ok());
    }
}
