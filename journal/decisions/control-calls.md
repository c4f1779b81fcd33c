# Control calls: who can be dialled, and who may cause how many

A review found four faults in how the control plane dials. All figures are measured, in single runs on a busy machine.

## A node that cannot be dialled

Either end may dial a live link, so a node behind a firewall, or with a wrong `--advertise`, looks alive. But the sender dials the connection for
snapshots, so moves towards it never ended: 24 of 32 shards were still moving after a minute. Clients cannot reach it either.

| Option | What it misses |
|---|---|
| Dial the newcomer before seating it | A node that becomes undialable later |
| Let the receiver dial the connection for snapshots | Clients and control calls still cannot reach it |
| Have the controller look into moves that take long | The directory's own leader, which nobody can then call; a cluster at rest |
| **The first, and every node has another dial it, five times in each `dead_after`** | Nothing that we know of. It costs two connections a node each minute |

The node itself reports the failure, since its own calls still get out, and is marked dead under the usual rule for outages. It is active again
only when it has been dialled. A newcomer that cannot be dialled keeps asking rather than exit, as its name may only be slow to resolve.

## Seeds of two clusters

A newcomer asked three seeds for a seat at once and took the first answer, but each of them made a seat. It now asks the seeds only which cluster
they are in, and then asks one cluster. A seat that was asked for may exist even if no answer came, so a process never asks a second cluster.

## A flood of `Status`

Each call dialled every node. Two connections with a token for metrics, 4,000 calls at a time on each, against five nodes under 500 writes/s:

| | Write p99 | Errors | Open files | Resident |
|---|---|---|---|---|
| A survey for each call | 10 s | 737 | 15,943 | 361 MiB |
| **Callers share the next survey** | 30 ms | 0 | 52 | 99 MiB |

A cached answer would be simpler, but a script that drains a node and then asks must not be told of the time before. A limit on calls under way
would let the flood lock operators out. So a caller waits for a survey that begins after its call, with all who came meanwhile (`throttle.rs`). The survey
runs on a task of its own. Otherwise a caller who hangs up would set off a new one, which the console's own lock allowed.

The same token may make three more calls that cost more to answer than to ask. `/metrics` walks every replica on the host's thread, and is shared
likewise. `Locate` dials three nodes and `Routes` lists every shard. Their answers differ between callers, so they are rate-limited instead.
The same flood of `Locate` gave a write p99 of 4,063 ms before, and 91 ms after. Of `Routes` it had seemed harmless, but that was with 64 shards: with
20,000 on three nodes it gave 2,261 ms before, and 31 ms after. The flood of `/metrics` was not measured.

## Where calls come from

Links and forwarded calls came from the listen address, and control calls from whichever the kernel chose. On loopback that is 127.0.0.1, so no
partition of the fault runs had ever cut one. One dialer now makes all of a node's connections. The fault `isolate-and-survey` fails without that.
