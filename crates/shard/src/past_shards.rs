//! The shards in which a restored room has lived, as far as it takes to judge the cursors that they gave (format 7).
//!
//! Such a cursor usually lies in a [gap](crate::numbers) of the room's present shard, and so does one that the old
//! shard had refused. So a restore brings the old shard's counter and gaps. They follow the state of the log that
//! [stands for](RESTORE_KEY) the whole room, and go with it when the room is dropped.
//!
//! Each but the first gave cursors for this room only once the room had been restored into it, which is its floor.
//!
//! ```text
//! past shards   header*        oldest first, each with nothing but its counter and its numbering
//! ```

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{RESTORE_KEY, TokenRange};

use crate::header::Header;
use crate::keys::{Key, Partition, Space};
use crate::numbers::Numbers;
use crate::values::LogState;
use crate::{EngineError, View};

/// Format 7 read no more.
const MOST_IN_FORMAT_7: usize = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct PastShards(Vec<Header>);

impl PastShards {
    /// The key of the state that they follow.
    pub fn key(partition: Partition) -> Key {
        partition.log(&RESTORE_KEY)
    }

    /// May wait for the disk. A log that was restored before the room's last drop is no longer one, so it does not
    /// matter whether the view still has those of that time.
    pub fn read(view: &dyn View, key: &[u8]) -> Result<PastShards, EngineError> {
        let stored = view.get(&Space::Marks.twin(key))?;
        Ok(stored.map_or(Ok(PastShards::default()), |it| PastShards::after_state(&it))?)
    }

    /// An admin's bytes that mean nothing count as none, the same on every replica.
    pub fn after_state(stored: &[u8]) -> Result<PastShards, Malformed> {
        let (mut input, mut headers) = (Decoder(stored), Vec::new());
        LogState::decode_from(&mut input)?;
        while let Ok(header) = Header::decode(&mut input) {
            headers.push(header);
        }
        Ok(PastShards(headers))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether any of them may have given `cursor` for this room.
    pub fn gave(&self, cursor: u64) -> bool {
        any_gave(&self.0, cursor, Header::is_in_a_gap)
    }

    /// As a trim of that format judges it.
    pub fn gave_in_format_7(&self, cursor: u64) -> bool {
        let is_read = |it: &&Header| it.numbers().is_none_or(Numbers::fit_format_7);
        let count = self.0.iter().take(MOST_IN_FORMAT_7).take_while(is_read).count();
        any_gave(&self.0[..count], cursor, Header::is_between_spans)
    }

    /// Adds one that gave every cursor up to `counter`.
    pub fn push_without_gaps(&mut self, counter: u64) {
        self.0.push(Header { counter, ..Header::new(TokenRange::ALL) });
    }

    /// Adds the shard that has had the room since the version `restored_at`, or 0 if always.
    pub fn push(&mut self, header: &Header, restored_at: u64) {
        self.0.push(header.for_cursors_above(restored_at));
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut bytes = Vec::new();
        self.0.iter().for_each(|header| header.encode(&mut bytes));
        bytes.into()
    }
}

/// With none, as when a client of an earlier release has dropped their log, any cursor is taken.
fn any_gave(headers: &[Header], cursor: u64, is_foreign: fn(&Header, u64) -> bool) -> bool {
    let has = |it: &Header| cursor <= it.counter + 1 && !is_foreign(it, cursor);
    let Some((first, later)) = headers.split_first() else { return true };
    has(first) || later.iter().any(|it| cursor > it.floor() && has(it))
}
