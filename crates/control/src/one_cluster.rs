//! Keeps all of a command's calls to one cluster, though some of its addresses may belong to another.

use std::sync::{Arc, OnceLock};

use flotilla_client::{Options, Sighting};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{RoutesReply, RoutesRequest};
use flotilla_security::Channel;
use flotilla_types::{ClusterId, HistoryName};
use tokio::sync::OnceCell;
use tonic::Status;

/// The first cluster that was met. Its clones share that.
#[derive(Clone, Debug, Default)]
pub struct OneCluster {
    id: Arc<OnceLock<ClusterId>>,
    /// The name that the chosen node had, once the addresses have been compared.
    name: Arc<OnceCell<Option<HistoryName>>>,
}

impl From<ClusterId> for OneCluster {
    fn from(id: ClusterId) -> OneCluster {
        OneCluster { id: Arc::new(id.into()), ..OneCluster::default() }
    }
}

impl OneCluster {
    pub fn id(&self) -> Option<ClusterId> {
        self.id.get().copied()
    }

    /// That of the nodes which have been chosen, if any have.
    pub fn name(&self) -> Option<HistoryName> {
        *self.name.get()?
    }

    /// A node of any other cluster counts as out of reach.
    pub fn meet(&self, found: ClusterId) -> Result<(), Status> {
        match *self.id.get_or_init(|| found) {
            first if first == found => Ok(()),
            first => Err(Status::unavailable(format!(
                "cluster {first} has not answered, and one of the addresses belongs to another, {found}"
            ))),
        }
    }

    /// As [`Self::meet`], but first compares the node with those at the other `addrs`, as a client does. A caller
    /// with a name then keeps to nodes that have the same name as the one that was chosen.
    pub(crate) async fn admit(
        &self,
        found: Sighting,
        addrs: &[String],
        options: Options,
    ) -> Result<(), Status> {
        let (wanted, options) = (options.dialer.name(), Options { cluster: self.id(), ..options });
        // A node of release 0.3 ignores the name that it is sent.
        if wanted.is_some() && found.name.is_none() {
            return Err(Status::unavailable(found.to_string()));
        }
        self.id().map_or(Ok(()), |_| self.meet(found.cluster))?;
        let choose = async || {
            let chosen = found
                .clone()
                .or_better(addrs, &options)
                .await
                .map_err(Status::failed_precondition)?;
            self.meet(chosen.cluster).map(|()| chosen.name)
        };
        let name = *self.name.get_or_try_init(choose).await?;
        self.meet(found.cluster)?;
        match wanted.is_none() || found.name == name {
            true => Ok(()),
            false => Err(Status::unavailable(found.to_string())),
        }
    }
}

/// The node's routes, with no shard in them.
pub(crate) async fn describe(channel: Channel) -> Result<RoutesReply, Status> {
    let request = RoutesRequest { since_version: u64::MAX };
    Ok(StoreClient::new(channel).routes(request).await?.into_inner())
}
