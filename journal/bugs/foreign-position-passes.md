# A position of another history could pass for a lost write's

*Superseded in format 7, by [leaps and skips](../decisions/leaps-and-skips.md).*

**Found by** a review (J22).

**How it showed.** In a test, a position 2^27 past an ended epoch's last was taken, though it was of another restore. A read from it skips records.

**Cause.** A shard takes 2^28 positions past the end of each span, since a reader may have seen writes that a recovery lost.

**Fix, for a gateway.** An offset is the position of a record in that log, or lies before its mark. So when a read goes on from an epoch other than 0 into a later one, the gateway looks for that record, and answers 410 without it.
Putting the history's id in the offset was dropped on paper: clients are not told which span a position is in, and offsets of 0.2 would stay unchecked.

**Test.** `an_offset_of_another_history_is_refused_though_it_falls_just_past_an_ended_epoch`.

**Cost.** One more read at such a crossing. A reader whose last record a second recovery lost is now told to read again.

**Why a bare position stays open.** Take a shard whose span ended at L, and a read from L + 1,000. In one run its sender followed this history and saw 1,000 writes that were lost, and the manual promises that it reads on.
In the other it followed a second restore that began near L, and must be refused. The shard's state and the request are the same bytes in both. Only a cursor that names its history can tell, as a subscription's does.
