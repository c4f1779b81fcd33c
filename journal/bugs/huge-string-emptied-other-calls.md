# One huge string in Node sent other calls' writes to the partition with no name

**Found by** an independent test.

**How it showed.** On Node 20, an append of 360 million characters was acknowledged, as were three small appends of the same tick. All four became empty records of the log `""` in the partition `""`.

**Cause.** A tick's calls share one buffer, which the huge string grew to over 2 GiB. With so much room left, Node 20's `Buffer.write` writes nothing and returns 0, and the encoder believed that length.

**Fix.** A name or value that is longer than a whole batch may be is refused before it is copied. `write` is given an explicit length, and a result that is shorter than the string throws. A buffer that has grown is handed over and dropped at once, even if its job threw, so no call's fate depends on another's size. A job of over 4 GiB is refused. The JVM's encoder already checks its sums, and the other clients encode each call by itself.

**Tests.** `a huge string is refused, and empties no other call of its tick`, in `clients/node/test/api.test.mjs`.

**Cost.** `Batch.put` throws for a value of over 4 MiB, where the write used to be refused later.
