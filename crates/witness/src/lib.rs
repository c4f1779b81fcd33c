//! Finds out whether a node's disk may be older than what the node has promised.
//!
//! Raft is safe only while disks remember, and a restored disk looks healthy from the inside. So a
//! start is trusted only on evidence from outside it:
//!
//! - **Stamp files**, on a tmpfs and in the operator's `stamp_dir`, prove a disk current. [`Custody`]
//!   judges them.
//! - **Without proof**, each replica counts only once both its peers have confirmed it, by a
//!   [`StrictRejoin`]. The [`Gate`] has those peers *fence* off every other copy of the disk first.
//!   Fences go on from node to node, so they reach a group's later members too.
//! - **Neighbours** prove a disk old. Every frame carries a [`Stamp`], which its receiver keeps as
//!   [`Testimony`]. The [`RollbackCheck`] lets no Raft traffic pass until the disk has honoured the
//!   stamps that the peer holds of it. One that cannot begins a new incarnation, in which no old replica votes.
//!
//! `docs/internals/old-disks.md` tells the whole story, and `tests/rule` and `tests/model` check it.

mod boots;
mod cross_check;
mod custody;
mod fences;
mod gate;
mod message;
mod rejoin;
mod rollback_check;
pub mod set_aside;
mod stamp_file;
mod testimony;

pub use boots::{BootId, Boots, Stamp};
pub use custody::{Condemned, Custody, CustodyError, Safeguards, Suspicion, check_format, condemn};
pub use gate::Gate;
pub use message::{FenceNews, LiveFrame, Message};
pub use rejoin::{StrictRejoin, Voters};
pub use rollback_check::{Conviction, Duplicate, PATIENCE_ROUNDS, RollbackCheck};
pub use stamp_file::{LogEnd, Place, STAMP_FILE_BYTES, StampFiles};
pub use testimony::Testimony;
