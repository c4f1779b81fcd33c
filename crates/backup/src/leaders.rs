//! Gets a call to a shard's leader, which the client finds, through failovers and moves.

use std::collections::HashMap;
use std::time::Duration;

use flotilla_client::{Client, Options, Routes};
use flotilla_proto::v1::backup_client::BackupClient;
use flotilla_proto::{error_from_status, metadata};
use flotilla_security::Channel;
use flotilla_types::{Epoch, Limit, NodeId, ShardId, TokenMap};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use crate::watch::{Link, Watch};
use crate::{Error, Settings};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub struct Leaders {
    client: Client,
    options: Options,
    links: Mutex<HashMap<NodeId, Link>>,
}

/// Why one attempt failed.
pub enum Setback {
    Node(Status),
    /// The call made progress before it failed, so the timeout starts again.
    Midway(Status),
    Final(Error),
}

impl From<Status> for Setback {
    fn from(status: Status) -> Setback {
        Setback::Node(status)
    }
}

impl From<Error> for Setback {
    fn from(error: Error) -> Setback {
        Setback::Final(error)
    }
}

impl Leaders {
    pub async fn connect(settings: &Settings<'_>) -> Result<Leaders, Error> {
        let routes = Routes::discover(settings.addrs, &settings.client).await?;
        let options = routes.pin(settings.client.clone());
        Ok(Leaders {
            client: Client::new(routes, options.clone()),
            options,
            links: Mutex::default(),
        })
    }

    pub fn cluster(&self) -> flotilla_types::ClusterId {
        self.client.cluster()
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(self.client.routes().epoch().try_into().unwrap_or(u16::MAX))
    }

    pub fn shard_count(&self) -> u32 {
        self.client.routes().shard_count()
    }

    pub fn tokens(&self) -> TokenMap {
        self.client.routes().tokens().clone()
    }

    /// Repeats `attempt` until it succeeds, is refused for good, or has got nowhere for the timeout.
    pub async fn call<T>(
        &self,
        shard: ShardId,
        attempt: impl AsyncFn(BackupClient<Channel>, Watch) -> Result<T, Setback>,
    ) -> Result<T, Error> {
        /// So that a shard which takes longer to copy than its leaders last is not tried for ever.
        const MAX_RESTARTS: usize = 10;
        let mut deadline = Instant::now() + self.options.timeout;
        let (mut leader, mut restarts) = (self.client.likely_leader(shard).await, 0);
        loop {
            let node = match leader.take() {
                Some(node) => node,
                None => self.find(shard, deadline).await?,
            };
            let watch = self.watch(shard, node)?;
            let status = match attempt(watch.link.client(), watch).await {
                Ok(result) => return Ok(result),
                Err(Setback::Final(error)) => return Err(error),
                Err(Setback::Node(status)) => status,
                Err(Setback::Midway(status)) => {
                    deadline = Instant::now() + self.options.timeout;
                    restarts += 1;
                    status
                }
            };
            if status.metadata().contains_key(metadata::MISDIRECTED) {
                self.links.lock().remove(&node);
            }
            if !is_retryable(&status) {
                return Err(Error::Refused(shard, status.message().into()));
            } else if Instant::now() >= deadline || restarts > MAX_RESTARTS {
                return Err(Error::Shard(shard, status.message().into()));
            }
            let error = error_from_status(&status);
            // Other slices are copying from that node, and its turn will come.
            if error == Some(flotilla_types::Error::Overloaded(Limit::Exports)) {
                (leader, deadline) = (Some(node), Instant::now() + self.options.timeout);
            }
            let is_redirected =
                matches!(error, Some(flotilla_types::Error::NotLeader { leader: Some(_) }));
            sleep(if is_redirected { RETRY_PAUSE / 20 } else { RETRY_PAUSE }).await;
        }
    }

    async fn find(&self, shard: ShardId, deadline: Instant) -> Result<NodeId, Error> {
        loop {
            let why = match self.client.find_leader(shard).await {
                Ok(Some(leader)) => return Ok(leader),
                Ok(None) => {
                    "only other nodes can reach its leader, and they forward no backup".into()
                }
                Err(error) if error.is_retryable() => error.to_string(),
                Err(error) => return Err(Error::Refused(shard, error.to_string())),
            };
            if Instant::now() >= deadline {
                return Err(Error::Shard(shard, why));
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    fn watch(&self, shard: ShardId, node: NodeId) -> Result<Watch, Error> {
        let (routes, mut links) = (self.client.routes(), self.links.lock());
        let endpoint = routes.addr(node).and_then(|addr| self.options.endpoint(addr).ok());
        let endpoint = endpoint.ok_or(Error::Shard(shard, "its route is malformed".into()))?;
        let link = links.entry(node).or_insert_with(|| Link::new(&self.options.dialer, endpoint));
        let partition = routes.tokens().range(shard).any_partition().to_vec().into();
        Ok(Watch { link: link.clone(), cluster: routes.cluster(), node, partition })
    }
}

/// The client's search finds out whether a refusal of the name is final.
fn is_retryable(status: &Status) -> bool {
    use Code::{PermissionDenied, Unauthenticated, Unimplemented};
    match error_from_status(status) {
        Some(error) => error.is_retryable() || error.is_about_the_name(),
        None => !matches!(status.code(), PermissionDenied | Unauthenticated | Unimplemented),
    }
}
