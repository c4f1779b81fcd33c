# The checks of the release with format 7

The guided build was still trained on the last release's loads, and format 7 had no fixture. Neither `make release` nor `make long-checks` had been run on the new code.

Everything here ran once, on a 32-core machine whose load was mostly between 120 and 310. So nothing was timed. *The frozen code* is the product code of `c0d9640a`. It lacks `374f1cb9`, a later fix to how a group is reset or deleted.

## Results

| Check | Code | Result |
|---|---|---|
| The two scripts of `make release` | Frozen, with the remark below | Built the binary, the archive, the Debian package, the wheel, and the npm and Maven packages |
| `make check-release` | Those packages, and earlier ones from a plain build of `12ceae63` | Passed both times |
| `make check-upgrade` | Frozen | Passed: 2 tests from release 0.3, and 6 to a made-up next format |
| The fixtures of formats 3 to 7 | Frozen | 24 tests passed |
| `make stubs` | `12ceae63`, and again `2732247b` | Only the fault tool's `admin.pb.go` lagged |
| Long checks: `threads`, and the witness's model | `2732247b`, whose engine and witness are the frozen code's | Passed |
| Long checks: `tired_operator` | Frozen | Passed, on 6 seeds |
| Long checks: `little_memory` | Frozen | **Failed,** since the test was out of date. Mended, it passed on its 3 seeds |
| Long checks: `faults cuts` | `12ceae63` | 398 cuts of `init` and 41 of `recover` were survived |
| Long checks: the model of log-only voters | It uses no product code, and is as in release 0.3 | **Not finished.** One of its 7 tests passed, 5 were stopped after about 12 minutes or before they began, and the one of over an hour was left out |

The parts of `make long-checks` were run one by one, and never as that target.

The release's counts came from a tree with one more change to `multiraft`, which was then dropped. So the compiler passed over the counts of 41 of that crate's functions. That binary was good for checking the packages, and is not one to ship.

## The training

Code that no load reaches is optimised for size. No load had clients with certificates, a thousand connections, forwarded calls or old history.
Five loads were added: `crowd` as it is, with unary calls and with calls to any node, `fleet` on 300 MB, and `history`. They replace the plain `unary` load.
The others were shortened, so that sixteen loads are measured for 157 s where twelve were for 155. Starting four more clusters comes on top. On one lane the training took six minutes.

**A wrong guess:** that `fleet` would train the sealing of history. `llvm-profdata show` said otherwise. These are sums of the functions' counters:

| Load | The sealer's `push` | `Press::compress` |
|---|---|---|
| All the others, with `fleet` on 300 MB | 0: no compaction reached it | 58 |
| `fleet` on 200 MB, with a checkpoint for each 4 MiB | 1.0 million | 0 |
| **The same with logs of 2,000 records of JSON, where `fleet` has 200 random ones** | 1.4 million | 309,000 |

The last is the load `history`. It still reads few chunks: the reader's counters sum to about 200.

What is left:

- **The gain of the new training was not measured,** and training was not tried on four cores again.
- Both trainings ran on crowded cores, where `chat`, `crowd` and `fleet` fell seconds behind. So their profiles probably have larger batches than a quiet machine's.
- `WriteMany` and consumer groups are not trained, since `flotilla bench` makes neither.
- The journal has no trial of fat LTO or of one codegen unit, and none was made now. Each needs a counting build of its own, and one pair of builds took 82 minutes of CPU with its training, though the first had its dependencies ready.

## The fixture

Positions used to be the same each time that `make.sh` ran, and the tests had them as constants. In format 7 they skip by a random amount. So the script now keeps what its commands printed, in `answers.json`.

One node's directory has all that one node can hold: a recovery with its two names, users, a weight, ranks, a standby region, a hold, sealed chunks, rooms restored at their own positions, a group that was reset, and the audit log. Beside it are a backup with an increment, an encrypted backup, a cursor and a stream's offset.
Only a secured cluster takes users, so the node is founded with certificates, which are then thrown away. The test makes new ones, and calls with the old tokens.

It was made by `2732247b`. The first one took 127 KB when compressed, and its tests also passed with the clock 800 days ahead. It has no learner in its standby region, and no cluster of three nodes as formats 4 and 5 have.

## The Maven package

The check put the jar on the class path and ran the README's example. So it never read the POM, and followed no log. It now installs the artifact with Maven into an empty repository, resolves it from another project, and writes, follows and trims a room. That found nothing broken.

## `little_memory`

Its callers failed at once with `ForeignPosition`. The test read each log from any number up to the room's last version. In format 7 nearly all of those lie in a leap, and [a shard refuses a position that it never gave out](../../docs/using/positions.md). So the product did as it promises.

It now reads from 0, or from at or one past any version that the room was given, including those of keys and of trimmed records. The comparison with the model, the seeds, the faults and the sizes are unchanged. Somebody who had not written the change read it, and found it as strict.
The three seeds had 51 faults and 203,000 calls, and every answer was right.
