//! Finds out whether a node's disk is older than what the node has promised.
//!
//! Raft is safe only while disks remember, and a restored disk looks healthy from the inside. So
//! evidence is gathered from outside it, in three places:
//!
//! - **Neighbours.** Every frame carries a [`Stamp`], which its receiver keeps as [`Testimony`].
//!   The [`RollbackCheck`] lets no Raft traffic pass until the disk has honoured the stamps that the
//!   peer and its neighbours hold of it, and none of those hears a second copy of the node.
//! - **The file system.** A restore by `cp`, `tar` or `rsync` leaves marks that fire a tripwire.
//! - **Stamp files.** The node keeps one outside the data directory, as a further tripwire, and the
//!   operator may put a synced one on another disk.
//!
//! A stamp is proof, and convicts: [`Custody`] begins a new life, in which no old replica votes. A
//! tripwire is only a suspicion, since moving a healthy directory fires it too, so the node keeps
//! its life and rejoins each group strictly. `docs/disks.md` tells the whole story, and
//! `tests/model` checks it.

mod boots;
mod cross_check;
mod custody;
mod gate;
mod message;
mod rejoin;
mod rollback_check;
pub mod set_aside;
mod stamp_file;
mod testimony;
mod tripwires;

pub use boots::{BootId, Boots, Stamp};
pub use custody::{Custody, CustodyError, Safeguards, Suspicion, check_format, condemn};
pub use gate::Gate;
pub use message::{LiveFrame, Message};
pub use rejoin::{StrictRejoin, Voters};
pub use rollback_check::{Conviction, Duplicate, PATIENCE_ROUNDS, RollbackCheck};
pub use stamp_file::{Place, STAMP_BYTES, StampFiles, decode_stamp, encode_stamp};
pub use testimony::Testimony;
