# Guards that a call could not honour were ignored

**Found by** an independent test.

**How it showed.** In plain JavaScript, `ifVersion` on an append did nothing, and `{ ifVersion: item?.version }` left a put unguarded if the key was absent. The gateway wrote in spite of `If-Match`, `If-None-Match`, or `if_version` on a stream.

**Cause.** Both passed over options that they did not know.

**Fix.** Node refuses any option such as `ifSomething` that the call does not take, and an `ifVersion` that is undefined. The gateway refuses HTTP's conditions on every write, guard parameters on streams, and a producer's headers on keys and batches. It also refuses a `Content-Encoding`, since it used to store the compressed bytes as the text. Streams still pass over other parameters, which the protocol's clients may add. The other clients and the command have no way to pass such a guard.

**Tests.** `a guard that a call cannot honour is refused` in Node, and `a_guard_that_a_gateways_write_cannot_honour_is_refused`.

**Cost.** A Node program that passes `ifVersion: undefined` to mean no guard must leave the option out.
