//! An HTTP server in front of a cluster. `docs/using/gateway.md` is the user's view.
//!
//! ```text
//! http::server ─► http::browsers ─► http::call ─┬─► stream   logs, as Durable Streams
//! connections     origins, headers  its session └─► json     keys and batches
//! ```
//!
//! A gateway keeps nothing that matters. All state is in the cluster, and each write is one batch,
//! guarded by whatever it was decided on. It has no credential either: each caller's token goes to the
//! nodes, which judge every call.

mod budget;
mod failure;
mod http;
mod json;
mod screen;
mod sessions;
mod stream;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio_util::sync::CancellationToken;

pub use self::http::server::Server;
use self::sessions::Sessions;
pub use self::stream::settle::{Settling, Verdict};

pub struct Settings {
    pub address: flotilla_types::ClusterAddress,
    /// The authority of a secured cluster. With it, every request needs a token.
    pub cluster_ca: Option<PathBuf>,
    /// The files of the certificate and key that callers are shown.
    pub https: Option<(PathBuf, PathBuf)>,
    /// Refuse requests for any host but `localhost` or a loopback address.
    pub only_local_hosts: bool,
    /// Of the web pages that may call. `*` is any.
    pub origins: Vec<String>,
    /// For each call to the cluster.
    pub timeout: Duration,
    pub long_poll: Duration,
    /// For open requests, their bodies, and replies that have not been sent.
    pub memory_bytes: usize,
    pub max_connections: usize,
}

/// What all requests share.
struct Gateway {
    settings: Settings,
    sessions: Arc<Sessions>,
    stopping: CancellationToken,
}

/// Everything that parses a caller's bytes, for the fuzzer.
#[doc(hidden)]
pub mod parsers {
    pub use crate::http::target::{Params, names};
    pub use crate::json::batch::parse as batch;
    pub use crate::stream::content::Format;
    pub use crate::stream::events::data_event;
    pub use crate::stream::offset::Offset;
    pub use crate::stream::requests::{Append, Create, Read};
    pub use crate::stream::state::State;
}
