//! Where a run's entries begin and end, if its family [numbers](crate::Numbering) them (format 7).
//!
//! ```text
//! landmarks   length of a prefix u8 │ count │ (prefix │ lowest │ highest)*     in order of their prefixes
//! landmark    position │ two clocks                                            varints
//! ```
//!
//! No entry's position lies outside those of its section, so a scan need not open a run that has none
//! that it wants. A run that has no landmarks may have any.

use std::ops::Range;
use std::sync::Arc;

use flotilla_types::codec::{Decoder, Encode, Malformed};

use crate::Numbering;

const LONGEST_PREFIX: usize = 8;
/// A run keeps them only if they are few, or take no more than this fraction of its size in memory.
const FEW_SECTIONS: usize = 16;
const BYTES_FOR_A_BYTE: usize = 256;

/// An entry's position, and what its [clocks](Numbering::clocks) showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Landmark {
    pub position: u64,
    pub clocks: [u64; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Section {
    /// Padded with zeros.
    prefix: [u8; LONGEST_PREFIX],
    lowest: Landmark,
    highest: Landmark,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Landmarks {
    prefix_len: usize,
    sections: Arc<[Section]>,
}

impl Landmarks {
    fn overlapping(&self, keys: Range<&[u8]>) -> &[Section] {
        let len = self.prefix_len;
        let start = &keys.start[..len.min(keys.start.len())];
        let later = &self.sections[self.sections.partition_point(|it| it.prefix[..len] < *start)..];
        &later[..later.partition_point(|it| it.prefix[..len] < *keys.end)]
    }

    pub fn may_hold(&self, keys: Range<&[u8]>, positions: &Range<u64>) -> bool {
        let reaches = |it: &Section| {
            positions.start <= it.highest.position && it.lowest.position < positions.end
        };
        self.overlapping(keys).iter().any(reaches)
    }

    /// Those of the sections that `keys` lie in.
    pub fn around(&self, keys: Range<&[u8]>) -> impl Iterator<Item = Landmark> {
        self.overlapping(keys).iter().flat_map(|it| [it.lowest, it.highest])
    }

    pub fn clip(&self, keys: Range<&[u8]>) -> Landmarks {
        Landmarks { sections: self.overlapping(keys).into(), ..*self }
    }

    /// For a run that has the entries of both.
    pub fn join(&self, other: &Landmarks) -> Option<Landmarks> {
        let all = [&self.sections[..], &other.sections].concat();
        (self.prefix_len == other.prefix_len).then(|| Landmarks::of(self.prefix_len, all))
    }

    /// `sections` may be in any order, and repeat.
    fn of(prefix_len: usize, mut sections: Vec<Section>) -> Landmarks {
        sections.sort_by_key(|it| it.prefix);
        sections.dedup_by(|next, kept| {
            let is_same = next.prefix == kept.prefix;
            if is_same {
                [next.lowest, next.highest]
                    .iter()
                    .for_each(|it| kept.widen(it.position, || it.clocks));
            }
            is_same
        });
        Landmarks { prefix_len, sections: sections.into() }
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.prefix_len as u8);
        out.varint(self.sections.len() as u64);
        for Section { prefix, lowest, highest } in &*self.sections {
            out.extend_from_slice(&prefix[..self.prefix_len]);
            for Landmark { position, clocks: [first, second] } in [*lowest, *highest] {
                [position, first, second].into_iter().for_each(|it| out.varint(it));
            }
        }
    }

    pub fn decode(input: &mut Decoder) -> Result<Landmarks, Malformed> {
        let prefix_len = usize::from(input.byte()?);
        let landmark = |input: &mut Decoder| {
            Ok(Landmark { position: input.varint()?, clocks: [input.varint()?, input.varint()?] })
        };
        if prefix_len > LONGEST_PREFIX {
            return Err(Malformed("a section's prefix is too long"));
        }
        let sections = (0..input.varint()?).map(|_| {
            let prefix = padded(input.take(prefix_len)?);
            Ok(Section { prefix, lowest: landmark(input)?, highest: landmark(input)? })
        });
        Ok(Landmarks::of(prefix_len, sections.collect::<Result<_, Malformed>>()?))
    }
}

impl Section {
    #[inline]
    fn widen(&mut self, position: u64, clocks: impl FnOnce() -> [u64; 2]) {
        if position < self.lowest.position {
            self.lowest = Landmark { position, clocks: clocks() };
        } else if position > self.highest.position {
            self.highest = Landmark { position, clocks: clocks() };
        }
    }
}

fn padded(prefix: &[u8]) -> [u8; LONGEST_PREFIX] {
    let mut padded = [0; LONGEST_PREFIX];
    padded[..prefix.len()].copy_from_slice(prefix);
    padded
}

/// Gathers those of one run after another.
#[derive(Debug, Default)]
pub(super) struct LandmarksBuilder {
    /// `None` if they are not wanted.
    numbering: Option<Numbering>,
    sections: Vec<Section>,
    /// Some of the run's entries are in no section.
    is_incomplete: bool,
}

impl LandmarksBuilder {
    pub fn new(numbering: Option<Numbering>) -> LandmarksBuilder {
        LandmarksBuilder { numbering, ..LandmarksBuilder::default() }
    }

    /// `key` has `shared` bytes in common with the one before it.
    #[inline]
    pub fn add(&mut self, key: &[u8], shared: usize, value: Option<&[u8]>) {
        let Some(numbering) = self.numbering.as_ref().filter(|it| it.section_bytes <= key.len())
        else {
            self.is_incomplete = true;
            return;
        };
        let position = (numbering.position)(key);
        let clocks = || (numbering.clocks)(key, value.unwrap_or_default());
        match self.sections.last_mut() {
            Some(section) if shared >= numbering.section_bytes => section.widen(position, clocks),
            _ => {
                let (prefix, only) = (
                    padded(&key[..numbering.section_bytes]),
                    Landmark { position, clocks: clocks() },
                );
                self.sections.push(Section { prefix, lowest: only, highest: only });
            }
        }
    }

    pub fn absorb(&mut self, other: &LandmarksBuilder) {
        self.sections.splice(..0, other.sections.iter().copied());
        self.is_incomplete |= other.is_incomplete;
    }

    /// Those of a run of `run_bytes`. It starts afresh.
    pub fn finish(&mut self, run_bytes: u64) -> Option<Landmarks> {
        let LandmarksBuilder { numbering, sections, is_incomplete } =
            std::mem::replace(self, LandmarksBuilder::new(self.numbering));
        let most = FEW_SECTIONS.max(run_bytes as usize / BYTES_FOR_A_BYTE / size_of::<Section>());
        let landmarks = Landmarks::of(numbering?.section_bytes, sections);
        (!is_incomplete && landmarks.sections.len() <= most).then_some(landmarks)
    }
}
