//! When the keys that a stream's watches have shown will expire. Expiry writes nothing, so no change
//! reports it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use flotilla_types::{Event, ShardId, ShardTime};

/// What a key takes here, besides its bytes.
const OVERHEAD_BYTES: usize = 200;

#[derive(Default)]
pub(super) struct Expiries {
    /// By subscription and key.
    times: BTreeMap<(u64, Bytes), (ShardId, ShardTime)>,
    in_order: BTreeSet<(ShardId, ShardTime, u64, Bytes)>,
    pub bytes: usize,
}

impl Expiries {
    #[inline]
    pub fn note(&mut self, id: u64, shard: ShardId, event: &Event) {
        match event {
            Event::Item(item) => {
                self.forget(id, &item.key);
                if item.expiry != ShardTime::NEVER {
                    // A key that was read shares its page's memory.
                    let key = Bytes::copy_from_slice(&item.key);
                    self.bytes += OVERHEAD_BYTES + key.len();
                    self.in_order.insert((shard, item.expiry, id, key.clone()));
                    self.times.insert((id, key), (shard, item.expiry));
                }
            }
            Event::Absent(key) => self.forget(id, key),
            Event::AbsentPrefix(prefix) => self.forget_all(id, prefix),
            _ => {}
        }
    }

    pub fn forget_all(&mut self, id: u64, prefix: &Bytes) {
        let keys = self.times.range((id, prefix.clone())..).map(|(key, _)| key);
        let keys = keys.take_while(|(of, key)| *of == id && key.starts_with(prefix));
        for (_, key) in Vec::from_iter(keys.cloned()) {
            self.forget(id, &key);
        }
    }

    /// A subscription, and a key of it that is absent now that the shard's time is `now`.
    pub fn first_due(&self, shard: ShardId, now: ShardTime) -> Option<(u64, Bytes)> {
        let (of, time, id, key) =
            self.in_order.range((shard, ShardTime(0), 0, Bytes::new())..).next()?;
        (*of == shard && *time <= now).then(|| (*id, key.clone()))
    }

    fn forget(&mut self, id: u64, key: &Bytes) {
        if !self.times.is_empty()
            && let Some((shard, time)) = self.times.remove(&(id, key.clone()))
        {
            self.bytes -= OVERHEAD_BYTES + key.len();
            self.in_order.remove(&(shard, time, id, key.clone()));
        }
    }
}
