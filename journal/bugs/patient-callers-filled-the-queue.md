# Patient callers filled the queue that all wait in

**Found by** the simulator. It is the known issue `patient-callers-win`, now narrower.

**How it showed.** One caller offered 2.5 times the capacity with timeouts of 10 s. Others' writes waited up to 12 s, and a quiet caller with 100 ms got none through.

**Cause.** [The wait limit](../decisions/retry-storms.md#the-design) let each caller queue for a quarter of its own timeout, and only once writes had waited that long.

**Fix.** On a busy host, a connection with eight or more requests in flight counts as no more patient than 5 s. Once waits have been over 250 ms for a second, it counts as no more patient than the hastiest quiet connection, down to 100 ms.

**Test.** `writes_are_taken_as_soon_as_a_flood_with_long_timeouts_ends`, which lost its mark. One try on a real node did not show the bug with either build, so only the simulator shows the gain.

**Cost.** Such a connection is refused as `OVERLOADED` once the queue is 1.25 s long, whatever its timeout, and far sooner beside a hasty caller.

**What stays open.** The quiet caller now gets 10 of its 50 writes, and its test asks for half. A wait is known only once it is over, and by then the queue has grown to seconds. A flood from hundreds of connections with a few writes each is not held back either.

**Tried, and failed.** Foreseeing the wait, as the queue's length over the last pace, gave it 9 of 50: while a queue grows, that pace is the rate of arrival. It also refused 52 writes beside a slow disk, and left `storm-on-narrow-links` failing.
Ordering writes by their deadlines was not built, since those in the way are in the log already.

**Since then.** Between different users it is mended by [fair shares](../decisions/fair-shares.md). It stays open among the callers of one user.
