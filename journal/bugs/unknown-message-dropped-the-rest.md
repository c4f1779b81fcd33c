# A message that was not understood dropped those behind it

Messages had no length. So a lane that met an unknown tag gave up the rest of that section, which could hold a vote or an append of any other shard.
It counted that, but logged nothing and asked for no resync, and groups never retransmit by themselves. Found by reading.

A resync alone would not do. If the bad message is one that the peer sends at each resync, the same messages would be behind it each time.
So each message now has a length, the lane passes over only the bad one, and it also resyncs, as for a lost frame. A frame or a list that cannot be
decoded at all causes a resync too. The node's log says so.

The length costs one byte for a message of under 128. A longer one is moved up by a byte or two once it is encoded, which only appends on the ordinary path pay.

Test: `a_message_that_is_not_understood_costs_no_other_and_causes_a_resync`.
