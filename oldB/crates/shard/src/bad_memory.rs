//! Flips bits where a shard keeps values, as bad memory would. Only tests call these.

use crate::keys::{Partition, Space};
use crate::{Shard, View};

/// Flips a bit in the first byte of each copy of `text`, and returns whether there was one.
pub fn flip(bytes: &mut [u8], text: &[u8]) -> bool {
    let places: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(text)).collect();
    places.iter().for_each(|&at| bytes[at] ^= 1);
    !places.is_empty()
}

impl Shard {
    /// In its latest writes.
    pub fn flip_in_buffer(&mut self, text: &[u8]) -> bool {
        self.memory.as_mut().is_some_and(|memory| flip(memory.active.open_bytes(), text))
    }

    /// In the cached rows of the partition, and of its key or log `name`.
    pub fn flip_in_rows(
        &self,
        partition: &[u8],
        name: &[u8],
        text: &[u8],
        view: &dyn View,
    ) -> bool {
        let (partition, mut found) = (Partition::new(self.slot, partition), false);
        let Some(rows) = view.rows() else { return false };
        for key in [partition.prefix(Space::Items), partition.item(name), partition.log(name)] {
            rows.offer(&key, |old| {
                let mut row = old?.1.to_vec();
                flip(&mut row, text).then_some(row).inspect(|_| found = true)
            });
        }
        found
    }
}
