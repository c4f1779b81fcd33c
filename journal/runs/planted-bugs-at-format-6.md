# The planted bugs and the long checks, at format 6

Nobody had run these since release 0.2.0. They ran on a machine with a load of 60 to 160, so the times say little. **No bug of the store was found. Seven planted bugs had begun to escape.**

## Planted bugs

A build for each of 304 bugs would have taken most of a day there. So one copy of the tree held them all: each changed function got its harmed body as well, behind an environment variable.
The verdicts were those of `faults/planted/run.sh`, which itself was run only as far as its 3,000 clean seeds, at `99909a99`. They passed.

Bugs that a seed or a test of real processes must catch ran at `99909a99`, as did the engine's. Most of the others ran at `7b192a0c`. Those that a test catches were mostly also run without the bug, and passed.

| Bug that escaped | Why | Now |
|---|---|---|
| `dated-append-ignores-order` | Its lines had moved into the function for format 5 | Planted in both formats. Each is caught |
| `altered-leader-stands-again` | The leader now reads the entry back within milliseconds | A story in which that read is slow catches it |
| `engine-view-follows-compactions` | Snapshots now scan through another method | Planted in both, and caught |
| `engine-trusts-a-readable-root` | The sweep no longer met it, probably since its draws had shifted | A test that compares the two roots after a power loss catches it |
| `outage-ages-records` | By reading, the record of silences now takes a dead majority's time back too | The story of a hung disk catches it |
| `exception-raises-commit` | A newer check, of split histories, ends each such seed first | That verdict counts |
| `recover-goes-by-its-old-plan` | `recover` now also plans again as it fences a shard | Both are taken out, and [it was caught later](last-checks-of-format-6.md) |

Four more were [run only later](last-checks-of-format-6.md): `allocator-keeps-pages-with-no-room`, `failed-lookup-forgets-addresses`, `format-comes-into-force-unmarked` and `max-ages-keep-their-version`. The other 299 are caught.

## The long checks

These are the commands of `make long-checks`, run side by side on binaries of `99909a99` or just after.

| Check | Result | Time |
|---|---|---|
| `threads` | Passed | 3 min |
| `little_memory` and `tired_operator` | Passed | 11 min |
| The witnesses' rule | Passed | 1.5 min |
| `faults cuts` | All 417 cuts of `init` and 27 of `recover` were survived | 15 min |
| The model of log-only voters | The larger worlds, and those that grow, passed. Those with four voters were stopped after over 20 min. The other four searches were not run | |

## The upgrade

The two steps of `make check-upgrade` passed at `99909a99`, and at `438d18c8` with less optimisation. The tests took 50 s.
