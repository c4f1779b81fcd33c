# A stream ended as "not applied" while writes on it took effect

**How it showed.** With 100 writes in flight on a batched stream, the next message found no room. The stream ended at once with
`flotilla-outcome: NOT_APPLIED` and no replies, and all 100 took effect. The shipped clients ignore that trailer, but others may not.

**Cause.** The refusal of one message was returned as the end of the whole call.

**Fix.** The stream keeps the error, drops the rest of its requests, and ends with the error once every call that it took is answered.

**Test.** `greedy::a_stream_answers_the_writes_that_it_took_before_it_ends_with_a_refusal`.

**Cost.** The refusal comes later, and pings go unanswered until then.
