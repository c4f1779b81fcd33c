# Iterators gave another room's data if the caller reused a buffer

**Found by** an independent test.

**How it showed.** In Node, a `follow`, `watch` or `scan` of one room gave the next room's data, once the caller had put that name in the same `Buffer`.

**Cause.** They were generators, whose bodies run at the first `next`, and `scan` read its arguments again for each page. Python's generators did the same with a `bytearray`, and Go's `Changes` with its cursor.

**Fix.** Each copies its arguments at the call. A bad argument still fails the first `next`, so programs see errors where they did before.

**Tests.** `an iterator keeps to the names that it was given` in Node, and `test_a_follow_keeps_to_its_names_and_takes_javascripts_largest_number_for_the_end` in Python. Go's copy has no test.

**Cost.** None.
