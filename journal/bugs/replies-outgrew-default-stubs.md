# Replies outgrew what generated stubs take

**Found by** a trial of plain gRPC from Node, Java, Go and Python.

**How it showed.** `store.proto` says that generated stubs work as they are, and they take 4 MiB by default. A phone's catch-up of 500 rooms by `ReadMany` got a reply of 5.4 MB, which its stub refused whole.

**Cause.** The one limit, 16 MiB, was chosen for requests. Each kind of reply had a bound of its own, and none was compared with what a stub takes. We went through every method:

| Reply | Could reach | Now |
|---|---|---|
| `ReadMany` | 10 MiB; 8.4 MB seen | Answers take 3.5 MiB, and the rest is left for errors |
| `Subscribe` | No bound, since any number of subscriptions can end at once; 5.9 MB seen | Cut into several messages as it is encoded |
| `Stream` | 100,000 refusals with their texts. Three attempts to make a real node send so much failed | The same |
| `LedChanges`, `Changes` | 7 MiB of one page, and an error for each of 100,000 shards. We could not make real data fill a page so far | 3 MiB of changes, and 512 errors |
| A status's trailers, of which stubs take 8 KiB | About 20 KB, in an error that quotes two prefixes | The middle of a message over 1,500 bytes is left out |
| A page, `Follow`, `Export`, `Routes` of 100,000 shards, the administration's replies | About 3 MiB at most (computed) | Unchanged |

**What we did not do.** Cutting at the encoder would not suit the feed, whose replies are counted against credits and must name the shards of their changes. Ending `ReadMany` with the answer that takes it past a size, as pages end,
would have left it only 1.5 MiB, since one answer can be 2 MiB.

**Test.** `default_stubs.rs`, `more_refusals_than_a_stub_takes_at_once_come_in_several_messages`, and `many_shards_that_end_together_are_all_told_of_but_not_in_one_delivery`.

**Cost.** A `ReadMany` whose answers take 3.5 to 8 MiB now needs a second call, even from a stub whose limit was raised.
