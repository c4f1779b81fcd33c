# One unreadable sector in a root kept the node from starting

**How it showed.** `Store::open` failed with `Input/output error` although the other root was whole, so the node exited at every start.

**Cause.** Only a wrong checksum or a short file counted as a bad root.

**Fix.** So does a bad sector, if the other root is whole. Either holds every commit that has returned, and the start rewrites the bad one.
With no whole root it stays an I/O error, since that may pass.

**Tests.** `a_root_that_cannot_be_read_costs_nothing_while_the_other_can` in the engine's `hazards`, and
`a_newer_root_that_cannot_be_read_costs_only_the_commit_that_had_not_returned` beside it. **Cost.** None.
