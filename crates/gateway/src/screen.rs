//! Tells right tokens from wrong ones quickly, when there are more new ones than can be given a trial. It also
//! finds the sessions whose tokens may have been revoked.
//!
//! A trial costs a handshake with each node. Here one node is shown many tokens on one connection. Its word
//! decides only who waits, since another node may have newer rights.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use flotilla_proto::v1::RoutesRequest;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_security::{Channel, Dialer, Token};
use flotilla_types::HistoryName;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tonic::Code;
use tonic::transport::Endpoint;

/// Each wrong token keeps its place for `PAUSE`. A node ends a connection after 64 of them, so this takes
/// no more handshakes than the trials do.
const PLACES: usize = 20;
const PAUSE: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_millis(500);
/// A call can meet the end of its connection, or a node that is down.
const ATTEMPTS: usize = 3;

pub struct Screen {
    name: Option<HistoryName>,
    places: Semaphore,
    /// How many nodes have failed it, and so which to ask.
    failures: AtomicUsize,
    /// With the count of failures when it was made.
    channel: Mutex<Option<(usize, Channel)>>,
}

impl Screen {
    pub fn new(name: Option<HistoryName>) -> Screen {
        Screen {
            name,
            places: Semaphore::new(PLACES),
            failures: 0.into(),
            channel: Mutex::default(),
        }
    }

    /// Whether a node knows it. `None` if none has said.
    pub async fn passes(&self, token: &Token, ca: &Path, addrs: &[String]) -> Option<bool> {
        let _place = self.places.acquire().await.ok()?;
        for _ in 0..ATTEMPTS {
            let (failures, channel) = self.channel(ca, addrs)?;
            let mut store = StoreClient::new(channel.showing(token));
            // It asks for no more than it has, which costs the node nothing.
            let request = RoutesRequest { since_version: u64::MAX };
            let answer = timeout(PATIENCE, store.routes(request)).await;
            match answer.map(|it| it.map_err(|status| status.code())) {
                Ok(Ok(_) | Err(Code::PermissionDenied)) => return Some(true),
                Ok(Err(Code::Unauthenticated)) => {
                    sleep(PAUSE).await;
                    return Some(false);
                }
                _ => _ = self.failures.fetch_max(failures + 1, Relaxed),
            }
            sleep(PAUSE).await;
        }
        None
    }

    fn channel(&self, ca: &Path, addrs: &[String]) -> Option<(usize, Channel)> {
        let (mut channel, failures) = (self.channel.lock(), self.failures.load(Relaxed));
        if channel.as_ref().is_none_or(|it| it.0 < failures) {
            let addr = addrs.get(failures.checked_rem(addrs.len())?)?;
            let endpoint = Endpoint::from_shared(format!("http://{addr}")).ok()?;
            *channel = Some((
                failures,
                Dialer::anonymous(ca).ok()?.naming(self.name).connect_lazy(endpoint),
            ));
        }
        channel.clone()
    }
}
