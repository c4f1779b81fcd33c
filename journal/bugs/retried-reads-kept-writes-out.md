# Retried reads kept writes out

**Found by** an independent test. It is the case that [an earlier fix](reads-kept-writes-out.md) left.

**How it showed.** Three nodes of one core were offered one and a half times their capacity, with no fault. Each write came with two gets, and callers made attempts of 150 ms. Within 10 s each node served about 20 writes a second beside 180,000 reads, most of which nobody was waiting for.

**Cause.** The wait limit counted reads as part of its queue, but refused only writes. So reads took all the room that writes gave up, and the node never saw the short queue from which it learns what a write takes anyway.
Nothing refused a read for being late. Callers repeated those that were, at several times the offered rate, and a client's line for reads never opened.

**Fix.** The wait limit counts only what it can refuse, and now runs once for each kind. Writes are measured against the writes in flight, and reads against the reads, each at its own pace and by the same rule.
That holds for streams, unary calls, relayed calls and `ReadMany`. Reads that go to the disk or wait for a slow copyset are neither counted nor timed. The earlier fix's special case, for a queue that is mostly reads, is deleted.

The front end says how many of a message's calls are reads when it admits them. Where a message is split among workers that is a guess, and each ledger corrects it.

| On eight cores of a busy machine, at 1.5 times the capacity | Release 0.4 | With the fix, in three runs |
|---|---|---|
| Writes a second on the worst node, in its worst 5 s | 21 | 6,673, 6,760 and 10,114 |
| Writes that callers heard of in each of the last 10 s | 0 to 32 | 20,800 to 29,200 |

The capacity was about 43,000. The two halves of the fix were not measured apart.

**What is left.** One of the generator's five clients still heard nothing from some shard for 12 to 15 s, while the generator lagged by over 5 s. With all nodes on one core it hardly lagged, and the silence was 10 s.
That was not traced. The likely cause is that one client's line for writes shrinks to a call for each tick while the others' keep the room. Its calls have by then spent half of their timeout, so the node judges them more strictly than the others'.

**Not chosen,** by reasoning and not by trial.

- *One count, with reads refused at the writes' pace.* A slow disk would then refuse reads that can be answered at once.
- *One count, with a share of it assured to writes.* Beside many cheap reads, that share would let a storm of costly writes run past its timeouts.
- *Counting only writes, and refusing no read.* The loop would stay full of reads that are answered too late.

**Tests.** The story `reads_do_not_keep_out_writes_whose_own_timeouts_are_short`, which also catches the planted bug `reads-keep-writes-out`, and `reads_that_queue_for_too_long_are_refused_and_leave_writes_their_room`.

**Cost.** An overloaded node now refuses reads that it used to answer late. Each message with reads changes two or three more shared counters, twice. What that costs in throughput was not measured.
