//! Visits every state. It keeps only a 64-bit hash of each, so that millions fit in memory.

use std::collections::HashSet;
use std::hash::{BuildHasherDefault, DefaultHasher, Hash, Hasher};

use crate::state::{State, Step, World};

impl World {
    /// Returns the number of states, and the steps to a lost write if there are any. Breadth first, so
    /// those are as few as can be.
    pub fn search(&self) -> (usize, Option<Vec<Step>>) {
        let steps = [self.steps(3), self.steps(4)];
        let mut first = State::default();
        first.machines[..3].iter_mut().for_each(|it| it.has_stamp = true);
        let mut seen = HashSet::<u64, BuildHasherDefault<DefaultHasher>>::default();
        let (mut trail, mut level) = (vec![(0u32, false, 0u8)], vec![(first, 0u32)]);
        while !level.is_empty() {
            for (state, place) in std::mem::take(&mut level) {
                for (number, &step) in steps[usize::from(state.has_clone)].iter().enumerate() {
                    let Some(next) = self.take(state, step) else { continue };
                    let mut bytes = Bytes(Vec::with_capacity(256));
                    next.hash(&mut bytes);
                    if !seen.insert(bytes.finish()) {
                        continue;
                    }
                    trail.push((place, state.has_clone, number as u8));
                    level.push((next, trail.len() as u32 - 1));
                    if next.is_broken {
                        let (mut path, mut at) = (Vec::new(), trail.len() - 1);
                        while at != 0 {
                            path.insert(
                                0,
                                steps[usize::from(trail[at].1)][usize::from(trail[at].2)],
                            );
                            at = trail[at].0 as usize;
                        }
                        return (seen.len(), Some(path));
                    }
                }
            }
        }
        (seen.len(), None)
    }
}

/// Hashes a state in one go, which is quicker. Every field, length and tag of one fits in a byte.
struct Bytes(Vec<u8>);

impl Hasher for Bytes {
    fn write(&mut self, bytes: &[u8]) {
        self.0.push(bytes[0]);
    }

    fn finish(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        hasher.write(&self.0);
        hasher.finish()
    }
}
