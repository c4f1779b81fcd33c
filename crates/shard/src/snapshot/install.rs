//! Reads a chunk. It admits only what commands could have made, since the rest of the crate trusts what
//! is stored.

use std::ops::RangeInclusive;

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{FormatVersion, Token};

use super::format_of;
use super::reader::seal_chunk;
use crate::header::Header;
use crate::keys::{self, Key, Kind, Parts, Space};
use crate::max_ages::{Lapsed, MaxAges};
use crate::pack::{self, Origin, Packed, Times};
use crate::request_ids::Remembered;
use crate::scoped_id::ScopedId;
use crate::values::{self, Erasure, LogState, StoredItem};
use crate::{Shard, Slot};

const IMPOSSIBLE: Malformed = Malformed("a chunk holds an entry that no command makes");
const ALTERED: Malformed = Malformed("a value in a chunk fails its checksum");

/// A chunk that has passed its checksum.
pub(crate) struct Chunk<'a> {
    /// The latest that anything so far read of it needs.
    pub format: FormatVersion,
    pub number: u32,
    pub header: Header,
    pub max_ages: Option<MaxAges>,
    /// The bytes of those three.
    beginning: &'a [u8],
    entries: Decoder<'a>,
    /// Keys rise, and a pack takes up the keys of all its records.
    pub(super) last_key: Key,
    /// This process has checked every entry before, and the checksum shows that none has changed.
    pub(super) is_known: bool,
}

pub(super) enum Entry<'a> {
    Stored(Kind, Key, &'a [u8]),
    Id(ScopedId, Remembered<'a>),
    Lapsed(Lapsed),
}

impl Shard {
    /// Takes `header`, the chunk's maximum ages and, `with_data`, its entries that are within the header's
    /// tokens. Or else it changes nothing.
    pub(crate) fn absorb(
        &mut self,
        mut chunk: Chunk,
        header: Header,
        with_data: bool,
    ) -> Result<(), Malformed> {
        let mut entries = Vec::new();
        chunk.decode_entries(self.slot, |token, entry| {
            if token.is_none_or(|token| with_data && header.tokens.contains(token)) {
                entries.push(entry);
            }
        })?;

        self.header = header;
        if let Some(max_ages) = chunk.max_ages {
            self.set_rules(max_ages);
        }
        self.change().active.installed = true;
        for entry in entries {
            let memory = self.change();
            match entry {
                Entry::Lapsed(lapsed) => self.add_lapsed_rule(lapsed),
                Entry::Id(id, outcome) => memory.ids.insert(id, outcome),
                Entry::Stored(Kind::Pack, key, pack) => {
                    memory.active.put_sized(&key, pack.len(), |out| {
                        out.push(pack[0] | Origin::Installed as u8);
                        out.extend_from_slice(&pack[1..]);
                    });
                }
                Entry::Stored(Kind::Item | Kind::Erasure, key, item) => {
                    memory.active.put_sized(&key, item.len(), |out| out.extend_from_slice(item));
                }
                Entry::Stored(_, key, mark) => memory.active.put_mark(&key, |out| out.extend(mark)),
            }
        }
        Ok(())
    }
}

impl<'a> Chunk<'a> {
    pub fn open(chunk: &[u8]) -> Result<Chunk<'_>, Malformed> {
        let (content, checksum) = chunk.split_last_chunk().ok_or(Malformed("a chunk is empty"))?;
        if crc32fast::hash(content) != u32::from_le_bytes(*checksum) {
            return Err(Malformed("a chunk fails its checksum"));
        }
        let mut decoder = Decoder(content);
        let format @ (3 | 6 | 7 | 8) = decoder.byte()? else {
            return Err(Malformed("a chunk is in an unknown format"));
        };
        let (number, header) = (decoder.varint32()?, Header::decode(&mut decoder)?);
        let max_ages = (number == 0).then(|| MaxAges::decode(&mut decoder)).transpose()?;
        if format != format_of(&header)
            || max_ages.as_ref().is_some_and(|it| it.is_ahead_of(header.time))
        {
            return Err(IMPOSSIBLE);
        }
        let beginning = &content[..content.len() - decoder.0.len()];
        Ok(Chunk {
            format: FormatVersion(format.into()),
            number,
            header,
            max_ages,
            beginning,
            entries: decoder,
            last_key: Key::new(),
            is_known: false,
        })
    }

    /// Checks each entry, as [`Shard::absorb`] does.
    pub fn check_entries(mut self) -> Result<FormatVersion, Malformed> {
        self.decode_entries(Slot(0), |_, _| {}).map(|()| self.format)
    }

    /// Checks each entry. Returns a chunk with only those that are of no partition, and the keys that the
    /// others take up in slot 0.
    pub fn take_head(&mut self) -> Result<(Bytes, Option<RangeInclusive<Key>>), Malformed> {
        let (mut head, mut first_key) = (self.beginning.to_vec(), None);
        self.decode_entries(Slot(0), |_, entry| match entry {
            Entry::Lapsed(lapsed) => {
                head.push(Space::Headers as u8);
                lapsed.encode(&mut head);
            }
            Entry::Stored(_, key, _) => _ = first_key.get_or_insert(key),
            Entry::Id(..) => {}
        })?;
        Ok((seal_chunk(head), first_key.map(|first| first..=self.last_key.clone())))
    }

    /// Each has been checked.
    pub(super) fn entries(&mut self, slot: Slot) -> Result<Vec<Entry<'a>>, Malformed> {
        let mut entries = Vec::new();
        self.decode_entries(slot, |_, entry| entries.push(entry)).map(|()| entries)
    }

    fn decode_entries(
        &mut self,
        slot: Slot,
        mut take: impl FnMut(Option<Token>, Entry<'a>),
    ) -> Result<(), Malformed> {
        while let Some((token, entry)) = self.next_entry(slot)? {
            take(token, entry);
        }
        Ok(())
    }

    /// It has been checked.
    #[inline]
    pub(super) fn next_entry(
        &mut self,
        slot: Slot,
    ) -> Result<Option<(Option<Token>, Entry<'a>)>, Malformed> {
        if self.entries.is_empty() {
            return Ok(None);
        }
        let space = Space::of(self.entries.take(1)?).ok_or(IMPOSSIBLE)?;
        if space == Space::Ids {
            let id = ScopedId(self.entries.array()?);
            let outcome = Remembered::decode(&mut self.entries)?;
            require(outcome.first_write().is_ok() && self.header.keeps(id))?;
            if outcome.fingerprint.is_some_and(|it| it.high.is_some()) {
                self.format = self.format.max(FormatVersion::V6);
            }
            return Ok(Some((Some(id.token()), Entry::Id(id, outcome))));
        }
        if space == Space::Headers {
            let lapsed = Lapsed::decode(&mut self.entries)?;
            require(lapsed.expired_before <= self.header.time)?;
            return Ok(Some((None, Entry::Lapsed(lapsed))));
        }
        let mut key = space.head(slot);
        key.extend_from_slice(self.entries.blob()?);
        if self.is_known {
            let (token, kind) = Parts::of(&key).map(|it| (it.partition.token, it.kind))?;
            return Ok(Some((Some(token), Entry::Stored(kind, key, self.entries.blob()?))));
        }
        require(key > self.last_key)?;
        let (value, mut last_key) = (self.entries.blob()?, Key::from_slice(&key));
        let (token, kind) = self.check(&mut last_key, value)?;
        self.last_key = last_key;
        Ok(Some((Some(token), Entry::Stored(kind, key, value))))
    }

    /// Moves a pack's `key` to that of its oldest record.
    fn check(&self, key: &mut Key, value: &[u8]) -> Result<(Token, Kind), Malformed> {
        let Header { tokens, counter, last_drop, time, .. } = self.header;
        let own_ages = self.header.own_ages();
        let Parts { partition, kind, name } = Parts::of(key)?;
        let token = partition.token;
        require(token == Token::of(partition.name) && tokens.contains(token))?;
        let (canonical, is_possible) = match kind {
            Kind::Item => {
                let item = StoredItem::checked(key, value).or(Err(ALTERED))?;
                (partition.item(name), (1..=counter).contains(&item.version))
            }
            Kind::LogsDropped => (partition.logs_dropped(), values::number(value)? <= last_drop),
            Kind::Log => {
                let state = LogState::decode(value)?;
                let is_issued = state.version.max(state.last_erased) <= counter
                    && state.mark.max(state.shown_mark) <= counter + 1
                    && state.restored_at <= state.mark.min(self.header.last_restored())
                    && (state.restored_at > 0 || state.shown_mark == state.mark)
                    && state.expired_before <= time;
                let is_noted = state.max_age.is_none_or(|age| own_ages.with(age) == own_ages)
                    && (state.stream_end.is_none() || self.header.has_streams());
                (partition.log(name), is_issued && is_noted)
            }
            Kind::Pack => {
                let (log, newest) = (partition.log(name), keys::position_of(key)?);
                require(*key == keys::record(&log, newest))?;
                *key = keys::record(&log, self.check_pack(&log, newest, value)?);
                return Ok((token, kind));
            }
            Kind::Erasure => {
                let (erasure, position) = (Erasure::decode(value)?, keys::position_of(key)?);
                erasure.check(key).or(Err(ALTERED))?;
                let is_issued = (1..=counter).contains(&position) && erasure.appended_at <= time;
                let canonical = keys::erasure(&partition.log(name), position);
                (canonical, is_issued && erasure.replacement.is_some())
            }
            Kind::KeysDropped => return Err(IMPOSSIBLE),
        };
        require(is_possible && canonical == *key).map(|()| (token, kind))
    }

    /// Returns the position of its oldest record.
    fn check_pack(&self, log: &[u8], newest: u64, pack: &[u8]) -> Result<u64, Malformed> {
        require(newest <= self.header.counter && !pack.is_empty())?;
        let Header { time: shard, last_date: wall, era, .. } = self.header;
        let (mut oldest, mut later) = (newest, Times { shard, wall, era });
        let mut shown_later = u64::MAX;
        for record in pack::records(newest, pack) {
            let record @ Packed { position, shown, stored_target, times, kind, .. } = record?;
            record.check(log).or(Err(ALTERED))?;
            let is_in_order = times.shard <= later.shard && times.era <= later.era;
            require(is_in_order && kind.target().is_none_or(|at| at < shown))?;
            require(
                (1..shown_later).contains(&shown) && shown <= position && stored_target < position,
            )?;
            let restored = if shown < position { position } else { stored_target };
            require(!record.has_alias() || (1..=self.header.last_restored()).contains(&restored))?;
            require(kind.target().is_some() || stored_target == 0)?;
            (oldest, later, shown_later) = (position, times, shown);
        }
        require(oldest > 0).map(|()| oldest)
    }
}

fn require(is_possible: bool) -> Result<(), Malformed> {
    is_possible.then_some(()).ok_or(IMPOSSIBLE)
}
