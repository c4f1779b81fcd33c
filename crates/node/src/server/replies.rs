//! The replies that have come for a thread's calls, sorted by their connections.
//!
//! So a connection gets all of its own just before its turn, and is loaded into the cache only once.

use std::ops::Range;
use std::task::{Context, Poll};

use bytes::Bytes;
use flotilla_http2::Turn;
use flotilla_types::Error;

use crate::api::rows::{Round, Row};
use crate::driver::{Address, Bundle};
use crate::server::client::Client;

#[derive(Default)]
pub struct Replies {
    bundles: Vec<Bundle>,
    /// From other nodes.
    outcomes: Vec<(Address, Result<Bytes, Error>)>,
    /// Those of one connection are in the order in which they came.
    index: Vec<Entry>,
    /// So many of `index` have been given out.
    given: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    place: u32,
    /// [`RELAYED`], if it is one of the outcomes.
    bundle: u32,
    number: u32,
}

const RELAYED: u32 = u32::MAX;

impl Replies {
    pub fn is_empty(&self) -> bool {
        self.given == self.index.len()
    }

    /// Forgets the replies that it had, and takes those that have come since. The next to come wake `context`.
    pub fn collect(&mut self, round: &mut Round, context: &mut Context) {
        self.clear();
        self.bundles = round.tray.take(context.waker());
        while let Poll::Ready(outcomes) = round.poll_relayed(context) {
            self.outcomes.extend(outcomes);
        }
        let entry =
            |bundle| move |(number, to): (u32, Address)| Entry { place: to.place, bundle, number };
        for (number, bundle) in (0..).zip(&self.bundles) {
            self.index.extend((0..).zip(bundle.addresses()).map(entry(number)));
        }
        self.index.extend((0..).zip(self.outcomes.iter().map(|it| it.0)).map(entry(RELAYED)));
        self.index.sort_unstable();
    }

    pub fn clear(&mut self) {
        self.bundles.clear();
        self.outcomes.clear();
        self.index.clear();
        self.given = 0;
    }

    /// The place of the next connection, and the numbers of its replies.
    pub fn next(&mut self) -> Option<(usize, Range<usize>)> {
        let (start, place) = (self.given, self.index.get(self.given)?.place);
        self.given += self.index[start..].iter().take_while(|it| it.place == place).count();
        Some((place as usize, start..self.given))
    }

    pub fn prefetch(&self, number: usize) {
        let entry = self.index[number];
        if let Some(bundle) = self.bundles.get(entry.bundle as usize) {
            bundle.prefetch(entry.number as usize);
        }
    }

    pub fn address(&self, number: usize) -> Address {
        match self.index[number] {
            Entry { bundle: RELAYED, number, .. } => self.outcomes[number as usize].0,
            Entry { bundle, number, .. } => self.bundles[bundle as usize].parcel(number as usize).0,
        }
    }

    /// `row` must be the one at its address.
    pub fn give(&self, number: usize, row: &mut Row, round: &mut Round, turn: &mut Turn<Client>) {
        match self.index[number] {
            Entry { bundle: RELAYED, number, .. } => {
                let outcome = self.outcomes[number as usize].1.as_deref().map_err(Clone::clone);
                row.on_relayed(outcome, round, turn);
            }
            Entry { bundle, number, .. } => {
                row.on_parcel(self.bundles[bundle as usize].parcel(number as usize).1, round, turn);
            }
        }
    }
}
