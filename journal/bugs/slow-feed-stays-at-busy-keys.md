# A slow feed stays at a shard's busy keys

**Found by** an independent test (CD3). Release 0.2.0 has it too.

**How it showed.** One room's keys were overwritten at 1 MB/s, and a Python consumer took 0.7 s over each batch. In 75 s it got none of the room's 20 old records. At 250 kB/s it got them, and so it did once the writes stopped.

**Cause.** A forwarding node throws away a reply that has waited half a second, since it may hold erased bytes, and adds the shard again. A walk that is cut short begins with what has changed in the part already walked. When that fills a page each time, the walk never passes it.

**Fix.** A page of a walk that was cut short also has half a page of the part that no walk has reached. That stretch then joins the part before it, so it sends only records up to that part's counter, and none comes twice or out of order. A cursor means what it did.

**Cost.** Such a page is up to half as large again, and that stretch is read a second time for what is newer.

Two other fixes were rejected.

- Keeping such replies would send erased bytes. It would also only move the limit, since a leader cuts a walk short when its queue is full.
- A walk could finish its rest first, with no live changes, and then go round again from the old counter. That should end, but it changes what a stored cursor means to the next leader, and the argument for why nothing is missed. A mistake there loses changes, where this bug only delays them.

**Test.** `walks_that_are_cut_short_reach_the_records_behind_a_page_of_keys_that_are_overwritten`, and its control with quiet keys. The control first had one busy key of ten, and failed too. Reading the unchanged keys again counts toward a page, which was probably why.
