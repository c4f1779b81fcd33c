# A client whose clock was fast ran every replica out of memory

**How it showed.** One client, 55 s fast, sent batches of 4,096 increments. Within a minute all three nodes of 256 MiB were killed.

**Cause.** An id that is ahead stays in memory after its checkpoint, so that fresh ids need no read. Its outcome stayed too, at 60 kB.

**Fix.** Such an id keeps only an outcome of up to 32 bytes. For a larger one it keeps a note that the engine has it. The same load now
stays near 120 MiB.

**Test.** `the_large_outcome_of_an_id_that_is_ahead_is_left_to_the_engine`, in `shard`. **Cost.** A retry of such a batch reads the engine.

## The ids themselves

They were still not counted, at 32 to 64 bytes each: about 270 MB for 150,000 writes/s from clients that are 55 s fast.

**Fix.** A node counts those that stay after a checkpoint. At a sixteenth of `memory` its leaders refuse ids that are over 2 s ahead, as
`OVERLOADED`. Other leaders can still send it more, so at twice that it lets them go at each checkpoint. A quiet shard with such ids
gets a tick after a minute, whose checkpoint frees them. Only letting go would have needed no limit, but then clients with right
clocks would have paid, with a read for each write.

**Tests.** `many_ids_that_are_ahead_are_let_go_or_else_counted` in `shard`, and the story
`clocks::a_fast_client_is_refused_once_its_ids_fill_their_share_of_memory_and_others_are_not`.

**Cost.** With 2 GiB, a node's replicas take 40,000 to 75,000 writes/s from clients that are 55 s fast (projected). Beyond that they refuse all such
writes until a checkpoint has freed some, which takes up to 90 s if nothing else is written.

**Right clients were refused too.** Ids were judged by the median clock, so while two clocks were behind, right clients filled the share. With those 90 s
behind and a small share, writes stopped for 88 s. Now [one voter's clock](wrong-clocks-stopped-writes.md) spares an id from this limit as well, and such
ids are let go at twice the share. Test: `clocks::a_right_client_is_not_refused_for_the_memory_that_its_ids_take_while_two_clocks_are_behind`.
