//! Copies a shard's whole replicated state to another node, in chunks (format 5).
//!
//! ```text
//! chunk   format u8 │ number, from 0 │ header │ [maximum ages] │ entries │ CRC-32 of all before it
//! entry   space u8 │ key after its slot, blob │ value blob       a mark, an item or a pack
//!         space u8 │ scoped id │ outcome                         a remembered request
//!         space u8 │ lapsed rule                                 one of very many; since format 4
//! ```
//!
//! Only the first chunk has the maximum ages. The first byte of a chunk is 3 in later formats too, but 6
//! if the shard has streams or skips, whose rules no earlier release would keep, 7 if its numbers leap or it has restored logs,
//! and 8 if it keeps every gap.
//! Values keep their [checksums](crate::checksum), which both ends check, and so does a digest.
//! The entries are the logical state: no slot, no garbage,
//! no other shard's ids, and no mark that only hides garbage. So the only erasures are those that
//! hold a replacement (format 5). The order of the ids, and how records
//! are packed, depend on the replica that sends them.

mod contents;
mod install;
mod merge;
mod reader;
mod receive;
mod since;

pub use self::contents::{Contents, ContentsReader, CopiedKey, CopiedLog};
pub(crate) use self::install::Chunk;
pub use self::merge::{Merge, Merged, Removals};
pub use self::reader::SnapshotReader;
pub(crate) use self::receive::write_restored;
pub use self::receive::{Piece, WrittenPiece, write_pieces};

/// A chunk's first byte.
fn format_of(header: &crate::header::Header) -> u8 {
    if header.is_of_format_8() {
        return 8;
    }
    if header.numbers().is_some() || header.last_restored() > 0 {
        return 7;
    }
    if header.has_streams() || header.has_skips() { 6 } else { 3 }
}
