# A slow worker never got a reply that took a second to arrive

**Found by** an independent test, with a record of 1 MB on a link of 6 Mbit/s and a worker at 0.6 s a batch.

**How it showed.** In 60 s the record never came, while other rooms' messages did.

**Cause.** A reply that arrives while the worker holds a batch is thrown away, since it may have been erased. The other leaders then wait for that one, but only for half a second. One of them filled the next batch, and the slow reply was thrown away again.

**Fix.** That wait doubles each time that it runs out, and halves each time that it is enough. It also ends when the leader says that it has nothing. A member sends no empty batch meanwhile, since a worker that holds one for a while would have the reply thrown away too. A forwarded feed has the same code.

We first meant to double the wait with each reply that was thrown away. But with ten leaders and a backlog the last is thrown away nine times through no fault of its own, and could then have held the others up for minutes. Waiting with no limit would let one leader with a slow disk stop a member.

**Test.** `a_slow_worker_gets_a_reply_that_takes_a_second_to_arrive_though_other_rooms_are_busy`.

**Cost.** A member's other leaders wait for up to twice as long as its slowest reply has taken.
