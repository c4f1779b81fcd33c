# Retried reads kept writes out

**Found by** an independent test. It is the case that [an earlier fix](reads-kept-writes-out.md) left.

**How it showed.** Three nodes of one core were offered one and a half times their capacity, with no fault. Each write came with two gets, and callers made attempts of 150 ms. Within 10 s each node served about 20 writes a second beside 180,000 reads, most of which nobody was waiting for.

**Cause.** The wait limit counted reads as part of its queue, but refused only writes. So reads took all the room that writes gave up, and the node never saw the short queue from which it learns what a write takes anyway.
Nothing refused a read for being late. Callers repeated those that were, at several times the offered rate, and a client's line for reads never opened.

**Fix.** The wait limit counts only what it can refuse, and now runs once for each kind. Writes are measured against the writes in flight, and reads against the reads, each at its own pace and by the same rule.
That holds for streams, unary calls, relayed calls and `ReadMany`. Reads that go to the disk or wait for a slow copyset are neither counted nor timed. The earlier fix's special case, for a queue that is mostly reads, is deleted.

The front end says how many of a message's calls are reads when it admits them. Where a message is split among workers that is a guess, and each ledger corrects it.

**Not chosen,** by reasoning and not by trial.

- *One count, with reads refused at the writes' pace.* A slow disk would then refuse reads that can be answered at once.
- *One count, with a share of it assured to writes.* Beside many cheap reads, that share would let a storm of costly writes run past its timeouts.
- *Counting only writes, and refusing no read.* The loop would stay full of reads that are answered too late.

**Tests.** The story `reads_do_not_keep_out_writes_whose_own_timeouts_are_short`, which also catches the planted bug `reads-keep-writes-out`, and `reads_that_queue_for_too_long_are_refused_and_leave_writes_their_room`.

**Cost.** An overloaded node now refuses reads that it used to answer late. Each message with reads changes two or three more shared counters, twice. What that costs in throughput was not measured.
