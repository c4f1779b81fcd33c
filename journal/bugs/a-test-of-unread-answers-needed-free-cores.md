# A test of unread answers needed free cores

**Found by** a full run of the tests on a busy machine.

**How it showed.** In `answers_that_a_client_leaves_unread_do_not_pile_up`, the last of 2,000 followers ended as `DEADLINE_PASSED`, where the test wanted its record or a refusal at `buffers`.
It repeats on one core beside two busy loops. Release 0.2.0 does the same on starved cores.

**The cause,** as read. Each follower reads 1 MiB, and a node ends a subscription that it has not served within 3.5 s, as it promises to. So the test required a speed.

**The fix** is in the test. A follower that ends so is made again, while all the others still leave their answers unread, until it is served or refused at `buffers`.
Any other error still fails it. The load and the bound on memory are the same.

**The cost.** The test no longer shows that the first attempt is served. At first it also lost the limit on time, which a review noticed. Each attempt must now be served, refused or ended within 5 s.
A second review saw that the test would pass if the whole burst were ended so, since that error can follow the headers. One of the burst must now get its record.
