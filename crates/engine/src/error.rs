use std::io::{self, ErrorKind};
use std::ops::Range;

use flotilla_types::codec::Malformed;

use crate::Key;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The disk does not hold what was written to it.
    #[error(transparent)]
    Damaged(Box<Damage>),
    /// It passed its checksum, so this is a bug, and the disk is not to blame.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// Nothing has changed, and the same call may succeed later.
    #[error("the disk is full")]
    Full,
    /// What is missing has been noted in the caller's `ReadBatch`. Submit that, and call again.
    #[error("the read must wait for the disk")]
    WouldBlock,
    #[error("{0}")]
    Io(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct Damage {
    /// The keys that cannot be read. `None` if the whole store cannot.
    pub keys: Option<Range<Key>>,
    pub detail: String,
    /// The disk refused the read, so the bytes may yet come back.
    pub is_unreadable: bool,
    /// The id of the blob that has the bad block.
    pub(crate) blob: Option<u64>,
}

impl Error {
    pub(crate) fn damaged(detail: impl Into<String>) -> Error {
        Error::Damaged(Box::new(Damage {
            keys: None,
            detail: detail.into(),
            is_unreadable: false,
            blob: None,
        }))
    }

    /// For a read of a block. Other reads are of what the store cannot do without.
    pub(crate) fn of_read(error: io::Error) -> Error {
        if !flotilla_disk::is_bad_sector(&error) {
            return error.into();
        }
        let detail = format!("a block cannot be read: {error}");
        Error::Damaged(Box::new(Damage { keys: None, detail, is_unreadable: true, blob: None }))
    }

    /// If this is damage, says which keys it took.
    pub(crate) fn within(mut self, keys: Range<Key>) -> Error {
        if let Error::Damaged(damage) = &mut self {
            damage.keys = Some(keys);
        }
        self
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        match error.kind() {
            ErrorKind::WouldBlock => Error::WouldBlock,
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Error::Full,
            ErrorKind::UnexpectedEof => Error::damaged("a file has been cut short"),
            _ => Error::Io(error.to_string()),
        }
    }
}
