//! A walk among the keys. A deleted key leaves no trace, so it says which versions are left.

use std::ops::Range;

use bytes::Bytes;
use flotilla_types::feed::{Change, Kept, Kind};
use flotilla_types::{Copier, Token, TokenRange};

use super::position::Place;
use super::walker::{Flow, Search, Stop, Walker};
use crate::EngineError;
use crate::drops::Drops;
use crate::keys::{self, Parts, Space};
use crate::values::{self, StoredItem};

/// One scan of the items.
struct Listing {
    search: Search,
    /// Of the last token that had any. They come from the same scan as its items, since a mark may vanish
    /// from the view once its items have.
    drops: (Token, Drops),
}

impl Walker<'_> {
    pub(super) fn items(&mut self, search: Search, places: Range<&Place>) -> Stop {
        let (mut at, end) = (places.start.clone(), places.end);
        while at < *end && !self.is_full() {
            if at.name.is_empty() && at.token < end.token {
                let is_too_large;
                (at.token, is_too_large) = self.whole_tokens(search, at.token..end.token)?;
                if !is_too_large {
                    continue;
                }
            }
            let last = (at.token == end.token).then(|| end.name.clone());
            at = match self.part_of_a_token(search, &at, last)? {
                Some(name) => Place::within_keys(at.token, name),
                None => Place::before(Space::Items, at.token + 1),
            };
        }
        Ok((at < *end).then_some(at))
    }

    /// Returns the token before which it stopped, and whether that is because it did not fit.
    fn whole_tokens(
        &mut self,
        search: Search,
        tokens: Range<u64>,
    ) -> Result<(u64, bool), EngineError> {
        let [start, end] = [tokens.start, tokens.end].map(|it| self.first_item(it));
        let (mut listing, mut versions) = (Listing::new(search), Vec::new());
        let (mut current, mut before, mut is_too_large) = (None, (0, 0, 0), false);
        let stop = self.scan(start..end, |this, parts, key, stored| {
            let token = parts.partition.token;
            if current.replace(token) != Some(token) {
                if this.is_full() {
                    return Ok(Flow::Stop(Place::before(Space::Items, token.0)));
                }
                before = (this.changes.len(), versions.len(), this.bytes);
            } else if this.is_overfull() {
                this.changes.truncate(before.0);
                versions.truncate(before.1);
                (this.bytes, is_too_large) = (before.2, true);
                return Ok(Flow::Stop(Place::before(Space::Items, token.0)));
            }
            versions.extend(listing.visit(this, parts, key, stored)?);
            Ok(Flow::Next)
        })?;
        let reached = stop.map_or(tokens.end, |it| it.token);
        if reached > tokens.start {
            self.keep(search, tokens.start..reached, &[], None, versions);
        }
        // Other partitions of the first token may have filled the page.
        Ok((reached, is_too_large || reached == tokens.start))
    }

    /// Reads the keys up to `end` of all the partitions that share a token, or up to an earlier end, which it returns.
    fn part_of_a_token(
        &mut self,
        search: Search,
        from: &Place,
        mut end: Option<Vec<u8>>,
    ) -> Result<Option<Vec<u8>>, EngineError> {
        let (mut listing, mut found, first) =
            (Listing::new(search), Vec::new(), self.changes.len());
        let (mut current, mut bytes, mut copier) = (None, 0, Copier::default());
        let keys = self.first_item(from.token)..self.first_item(from.token + 1);
        self.scan(keys, |this, parts @ Parts { partition, kind, name }, key, stored| {
            if current.as_deref() != Some(partition.name) {
                (current, bytes) = (Some(partition.name.to_vec()), 0);
            }
            match kind {
                keys::Kind::KeysDropped => {}
                keys::Kind::Item if *name < *from.name => {
                    return Ok(Flow::Seek(partition.item(&from.name)));
                }
                keys::Kind::Item => {
                    let is_within = end.as_deref().is_none_or(|end| name < end);
                    if !is_within || bytes > this.walk.request.page_bytes / 2 {
                        end = if is_within { Some(name.into()) } else { end.take() };
                        return Ok(Flow::Seek(partition.keys(Space::Items).end));
                    }
                    bytes += key.len() + stored.len();
                }
                _ => return Ok(Flow::Seek(partition.keys_dropped(&[]))),
            }
            let version = listing.visit(this, parts, key, stored)?;
            found.extend(version.map(|version| (copier.copy(name), version)));
            Ok(Flow::Next)
        })?;
        // A later partition may have brought the end forward.
        let is_within = |name: &[u8]| end.as_deref().is_none_or(|end| name < end);
        self.changes.retain_from(first, is_within);
        let versions = found.iter().filter(|it| is_within(&it.0)).map(|it| it.1).collect();
        self.keep(search, from.token..from.token + 1, &from.name, end.as_deref(), versions);
        Ok(end)
    }

    fn first_item(&self, token: u64) -> keys::Key {
        Place::before(Space::Items, token).key(self.walk.slot)
    }

    fn keep(
        &mut self,
        search: Search,
        tokens: Range<u64>,
        start: &[u8],
        end: Option<&[u8]>,
        mut versions: Vec<u64>,
    ) {
        if !matches!(search, Search::Changes { removals: false, .. }) {
            versions.sort_unstable();
            let [first, last] = [tokens.start, tokens.end - 1].map(|it| Token(it as u32));
            let (start, end) = (Bytes::copy_from_slice(start), end.map(Bytes::copy_from_slice));
            let kept = Kept { tokens: TokenRange { first, last }, start, end, versions };
            self.changes.push(&Change::from(Kind::KeysKept(kept.into())));
        }
    }
}

impl Listing {
    fn new(search: Search) -> Listing {
        Listing { search, drops: Default::default() }
    }

    /// Adds any change to the page. Returns the version, if it is a key that exists.
    #[inline]
    fn visit(
        &mut self,
        walker: &mut Walker,
        parts @ Parts { partition, kind, name }: Parts,
        key: &[u8],
        stored: &[u8],
    ) -> Result<Option<u64>, EngineError> {
        let (token, drops) = &mut self.drops;
        if kind == keys::Kind::KeysDropped {
            if std::mem::replace(token, partition.token) != partition.token {
                drops.clear();
            }
            drops.insert(partition.item(name), values::number(stored)?);
        }
        if kind != keys::Kind::Item {
            return Ok(None);
        }
        let StoredItem { version, expiry, value, .. } = StoredItem::checked(key, stored)?;
        let exists = expiry > walker.walk.header.time;
        match self.search {
            _ if drops.hide(key, version) => return Ok(None),
            Search::Changes { since, .. } if exists && version > since => {
                walker.push(parts, Kind::Put, version, value)
            }
            // Its name is known only until it is compacted, and most consumers would rather have that.
            Search::Expired { since } if !exists && expiry > since.time => {
                walker.push(parts, Kind::Deleted, version, &[])
            }
            _ => walker.bytes += size_of_val(&version),
        }
        Ok(exists.then_some(version))
    }
}
