//! All the partitions at one moment. A version never changes, and keeps its runs from being freed.

use std::ops::Range;
use std::sync::Arc;

use crate::key::abbreviate;
use crate::partition::Partition;
use crate::run::Run;
use crate::{Family, Key};

#[derive(Debug, Default)]
pub(crate) struct Version {
    /// How many commits it holds.
    pub checkpoint: u64,
    /// In order. They cover every family.
    pub partitions: Vec<Arc<Partition>>,
    /// Each partition's end, abbreviated.
    ends: Vec<u128>,
}

impl Version {
    pub fn new(checkpoint: u64, partitions: Vec<Arc<Partition>>) -> Arc<Version> {
        let ends = partitions.iter().map(|partition| abbreviate(&partition.keys.end)).collect();
        Arc::new(Version { checkpoint, partitions, ends })
    }

    /// Adds an empty partition for each family that has none.
    pub fn with_families(&self, families: &[Family]) -> Arc<Version> {
        let mut partitions = self.partitions.clone();
        for &Family { prefix, .. } in families {
            if !partitions.iter().any(|partition| partition.keys.start[0] == prefix) {
                let end = prefix.checked_add(1).expect("a family's prefix is below 255");
                let keys = Key::from_slice(&[prefix])..Key::from_slice(&[end]);
                partitions.push(Partition::new(keys).seal());
            }
        }
        partitions.sort_by(|a, b| a.keys.start.cmp(&b.keys.start));
        Version::new(self.checkpoint, partitions)
    }

    /// The first partition that ends after `key`.
    #[inline]
    pub fn position(&self, key: &[u8]) -> usize {
        let short = abbreviate(key);
        let first = self.ends.partition_point(|end| *end < short);
        let ties = self.ends[first..].iter().zip(&self.partitions[first..]);
        first + ties.take_while(|(end, it)| **end == short && &it.keys.end[..] <= key).count()
    }

    #[inline]
    pub fn partition_of(&self, key: &[u8]) -> Option<&Arc<Partition>> {
        self.partitions.get(self.position(key)).filter(|it| &it.keys.start[..] <= key)
    }

    pub fn overlapping(&self, range: Range<&[u8]>) -> Range<usize> {
        let first = self.position(range.start);
        let later = self.partitions[first..].iter().filter(|_| !range.is_empty());
        first..first + later.take_while(|it| &it.keys.start[..] < range.end).count()
    }

    pub fn runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.partitions.iter().flat_map(|partition| &partition.runs)
    }

    /// The version of the next checkpoint.
    pub fn after(&self, dropped: &[Range<Key>], runs: &[Arc<Run>]) -> Arc<Version> {
        let checkpoint = self.checkpoint + 1;
        let mut changed: Vec<Option<Partition>> = vec![None; self.partitions.len()];
        let mut change = |keys: &Range<Key>, how: &dyn Fn(&mut Partition)| {
            for at in self.overlapping(&keys.start..&keys.end) {
                how(changed[at].get_or_insert_with(|| (*self.partitions[at]).clone()));
            }
        };
        dropped.iter().for_each(|range| change(range, &|it| it.drop_range(range, checkpoint)));
        // A run was written for one partition, but that may have been split since.
        runs.iter().for_each(|run| change(&run.keys, &|it| it.runs.extend(run.clip(&it.keys))));
        let partitions = changed.into_iter().zip(&self.partitions);
        let partitions =
            partitions.map(|(new, old)| new.map_or_else(|| old.clone(), Partition::seal));
        Version::new(checkpoint, partitions.collect())
    }
}
