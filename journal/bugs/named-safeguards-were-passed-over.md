# A safeguard that the operator had named was passed over

**Found by** an independent reading of the code against what it relies on.

**How it showed.** With `FLOTILLA_VMCLOCK` naming a path that did not exist, or a device with no counter, the node started and said nothing. Nothing said when it was protected, either.

**Cause.** One function served both the usual place, where a missing device is normal, and the named one, where it is a mistake. Our own test harness had named a missing file for every node since the feature was written.

**Fix.** One rule, in `node/lifecycle/safeguards.rs`: what the operator names works or stops the node, and what the node only looks for may be missing. `status` shows which nodes have each safeguard.
We went through every key of the configuration, every flag of `node` and `gateway`, and every variable:

| Named | Before | Now |
|---|---|---|
| `FLOTILLA_VMCLOCK`, missing or without a counter | Silence | Stops |
| The same, unreadable or not a VMClock | A warning | Stops |
| `RUNTIME_DIRECTORY`, not a tmpfs, full or not private | A warning | Stops |
| `CACHE_DIRECTORY`, not writable | A warning | Stops |
| `CACHE_DIRECTORY` or `stamp_dir` inside the data directory | Silence | Stops |
| `stamp_dir` on a tmpfs, which a reboot empties | Silence | Stops, unless the data is on one too |
| `stamp_dir` on the data's file system | Silence | A warning. It does work where only files are restored, and the node cannot know whether that is so |
| Another `--rack` than the node joined with | Silence, though the manual said so | Stops |
| `catch_up_rate` beside `catch_up_budget = false` | Silence | Refused |
| A misspelt `FLOTILLA_LOG_FORMAT` | Silence | A warning, as for `FLOTILLA_LOG`. It guards nothing |
| Certificates, tokens, `access.toml`, unknown keys | Refused already | The same |

**The trade-off.** A node that stops is a replica fewer, and without a stamp in memory it would have been slower to count but no less safe. We chose to stop all the same.
A start is when somebody is watching, and a rolling change halts at its first node. A warning is read only after the outage that the safeguard was meant to prevent. Unsetting the variable always lets the node run.
To make a changed `--rack` work instead would let one mistyped flag move every replica of a node.

**Tests.** `safeguards.rs` among the cluster tests. Two older tests required a warning for the two folders, and now require the refusal. The behaviour of a node without a stamp in memory is still tested, in the usual folder.

**What remains.** A container's own `/dev/shm` is a tmpfs, and the node cannot know that it will not outlive the process. A `CACHE_DIRECTORY` that fails after the start is only logged.
