//! What a user can tune.

use std::time::Duration;

use flotilla_security::Dialer;
use flotilla_types::ClusterId;
use tonic::transport::Endpoint;

/// A longer one is taken as this, since it could not be added to the clock.
pub(crate) const LONGEST_TIMEOUT: Duration = Duration::from_secs(100 * 365 * 86_400);

pub(crate) const CALL_WINDOW_BYTES: u32 = 4 << 20;
/// Far above a call's, so that a follower that stops reading holds up no other.
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
pub(crate) const FRAME_BYTES: u32 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Options {
    /// How long a call may take, retries included. Also the limit on connecting.
    pub timeout: Duration,
    /// Talk only to the cluster with this id. An address that has a name needs none.
    pub cluster: Option<ClusterId>,
    /// The least time between two messages to a node that has yet to answer some call, so a lone call never waits.
    /// Some saves CPU at both ends. With none, the calls that are ready together still share a message,
    /// and a node whose CPU is nearly full asks for up to 4 ms.
    pub linger: Duration,
    /// Connect to a shard's followers too, so that a failover need not wait for a handshake.
    pub keep_warm: bool,
    /// Beyond this many unfinished calls, new ones fail as `Overloaded`. Those for a shard whose
    /// leader is being searched for fail from half as many, and shards that have few may use an eighth more.
    pub max_pending_calls: usize,
    /// Likewise for the bytes in them.
    pub max_pending_bytes: usize,
    /// TLS, and a token or certificate, for a secured cluster.
    pub dialer: Dialer,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            timeout: Duration::from_secs(10),
            cluster: None,
            linger: Duration::ZERO,
            keep_warm: false,
            max_pending_calls: 250_000,
            max_pending_bytes: 256 << 20,
            dialer: Dialer::default(),
        }
    }
}

impl Options {
    /// How to dial the node at `addr`, a `HOST:PORT`. Every connection is `dialer`'s, to this.
    pub fn endpoint(&self, addr: &str) -> Result<Endpoint, tonic::transport::Error> {
        Ok(Endpoint::from_shared(format!("http://{addr}"))?
            .connect_timeout(Duration::from_secs(3))
            .initial_stream_window_size(CALL_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES))
    }
}
