# A rescue order with a huge serial killed the node

**How it showed.** Fuzzing the admin's calls. The leap past a serial near 2^32 wrapped, and the membership that it made could not be decoded.

**Fix.** An order whose term or serial leaves no room for the leap is refused, before anything is changed.

**Test.** `recover::an_order_that_leaves_no_room_to_leap_is_ignored`, among the simulator's stories. **Cost.** None.
