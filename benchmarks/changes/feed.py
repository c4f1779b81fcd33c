"""Does what crates/client/examples/feed.rs does, for the whole feed."""

import sys
import time

import flotilla

changes, size, printed, was_live = 0, 0, time.monotonic(), False
for batch in flotilla.Client(sys.argv[1]).changes():
    changes += len(batch.changes)
    size += sum(len(it.partition) + len(it.name) + len(it.value) for it in batch.changes)
    if time.monotonic() > printed + 1 or not (batch.shards_behind or was_live):
        print(changes, size, batch.shards_behind, flush=True)
        printed, was_live = time.monotonic(), not batch.shards_behind
