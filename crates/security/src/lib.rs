//! Who is calling, and what they may do. `docs/operating/security.md` is the operator's view.
//!
//! ```text
//! connection ─► Security::accept ─► Peer ─┐
//!                                         ├─► Security::admit ─► Pass ─► Pass::check
//! request ─► its method's Need, its token ┘                          (each call's partition)
//! ```
//!
//! A [`Dialer`] is the other end, for clients and nodes alike, and an [`Authority`] makes the
//! certificates. No error here quotes a file or a header, and no type prints a secret.

mod access;
mod authority;
mod dialer;
mod files;
pub mod names;
mod passes;
mod policy;
mod server;
mod source;
mod stream;
mod tls;
mod token;

pub use access::{AccessFile, Pass, credential, on_denial};
pub use authority::Authority;
pub use dialer::{Channel, Dialer, FROM_NODE, Liveness, root_cause};
pub use files::{ACCESS_FILE, CA_CERT, SetupError, client_files};
pub use flotilla_types::{Role, User};
pub use policy::Need;
pub use server::{Port, Security, is_bad_certificate};
pub use stream::{Records, Session, Stream, Tls, cut_short, into_parts};
pub use tls::{NODE_NAME, Peer, asks_for_link, expiry, is_link};
pub use token::Token;
