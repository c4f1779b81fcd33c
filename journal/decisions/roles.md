# Roles as types

A review found that a replica's role was an `Option<Leadership>` beside an `Election` that was always there, and that 25 calls took
the first for granted and could panic. Nothing in a function's signature said that only a leader may call it.

| Option | Why not |
|---|---|
| An enum, and each function returns early unless it finds a leader | A call in the wrong role would do nothing, silently, which is worse than the panic |
| A type for each role that owns the whole replica, as in toyDB | A replica sits in place in its lane, and changes role in the middle of a visit |
| The role beside a struct of all else, so that the two are borrowed apart | It needs no check at all when running. But nearly every line of `replica/` would change, or lean on `Deref` |
| **An enum whose state is lent to the functions that need it** | Chosen. The others were judged on paper |

What only a leader may do takes `lead: &mut Leadership`. The borrow checker will not give that out together with `&mut self`, so
`as_leader` takes it out of the replica for the call, and leaves `Role::Lent`. Asking for the role meanwhile panics. That is the one check that remains.

`ReadIndex` and `Followers` own their state and never see the replica, so they have unit tests. Each follower's `matched` and `next`
stay in the row, not in `Followers`: `raft` is loaded from there, and a fact has one home.

Measured: the transcripts and the fingerprints of seeds 0 to 999 were the same before and after. Under cachegrind, the `turns` example
with 4,000 shards ran 0.8% more instructions and had 0.4% fewer misses of a 1 MiB cache. Its times, on a busy machine, were 6.4 to 11.1 µs
before and 6.7 to 9.9 after. Built without link-time optimisation, it was about 8% slower in most pairs of runs.
