//! The shards in which a restored room has lived, as far as it takes to judge the cursors that they gave (format 7).
//!
//! Such a cursor usually lies in a [gap](crate::numbers) of the room's present shard, and so does one that the old
//! shard had refused. So a restore brings the old shard's counter and gaps. They follow the state of the log that
//! [stands for](RESTORE_KEY) the whole room, and go with it when the room is dropped.
//!
//! ```text
//! past shards   header*        oldest first, each with nothing but its counter and its numbering
//! ```

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{RESTORE_KEY, TokenRange};

use crate::header::Header;
use crate::keys::{Key, Partition, Space};
use crate::values::LogState;
use crate::{EngineError, View};

/// Beyond this the oldest loses its gaps, so that a cursor in one is taken.
const MOST: usize = 16;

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
        while headers.len() < MOST
            && let Ok(header) = Header::decode(&mut input)
        {
            headers.push(header);
        }
        Ok(PastShards(headers))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether any of them may have given `cursor`. With none, as when a client has dropped that log, any is taken.
    pub fn gave(&self, cursor: u64) -> bool {
        let has = |it: &Header| cursor <= it.counter + 1 && !it.is_between_spans(cursor);
        let Some((first, later)) = self.0.split_first() else { return true };
        has(first) || later.iter().any(|it| cursor > it.floor() && has(it))
    }

    /// Adds one that gave every cursor up to `counter`.
    pub fn push_without_gaps(&mut self, counter: u64) {
        self.0.push(Header { counter, ..Header::new(TokenRange::ALL) });
    }

    pub fn push(&mut self, &Header { counter, ref numbering, .. }: &Header) {
        if self.0.len() == MOST {
            let oldest = self.0.remove(0);
            (self.0[0].counter, self.0[0].numbering) =
                (self.0[0].counter.max(oldest.counter), None);
        }
        self.0.push(Header {
            counter,
            numbering: numbering.clone(),
            ..Header::new(TokenRange::ALL)
        });
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut bytes = Vec::new();
        self.0.iter().for_each(|header| header.encode(&mut bytes));
        bytes.into()
    }
}
