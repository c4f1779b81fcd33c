# A stream with a date ended early, and a DELETE left an ended one's records

**Found by** an independent test (RB1, GC3).

**How it showed.** Two clocks were 59 minutes ahead for 3 s, as eight streams were made. All eight lost their records 3,535 s before their date. Release 0.2 did not.
And after an outage had held a stream past its date, `DELETE` said 404 and left the records.

**Cause.** The fix of G6 turned the date into a TTL by the shard's clock alone, where 0.2 used the gateway's alone. `DELETE` took "not found" for "nothing to do".

**Fix.** The TTL is the longer of the two. `DELETE` clears an ended stream away first, as `PUT` does.

**Cost.** Behind a slow gateway's clock, the records stay that much longer. A `DELETE` reads the stream twice.

**Tests.** `a_stream_that_is_made_while_the_nodes_clocks_are_ahead_lasts_until_its_date`, and `a_name_is_free_once_its_date_has_passed_but_no_read_drops_records_on_the_word_of_clocks`.

**What is left** is `date-is-set-by-wrong-clocks`, in which the gateway's clock is ahead as well. Nothing can tell that when the stream is made.
Expiry writes nothing and a shard has no index of what expires when, so it cannot find those streams when its clocks step back. Ending dated streams only when a gateway is asked would keep the records of every forgotten one.
An append could lengthen the TTL, which would not help a stream that gets none. Neither was built.

An independent test (KB4) showed the other side: a gateway that is an hour behind makes streams that last an hour too long. That looks just like nodes that are an hour ahead, in which the records must stay. It has a marked test under the same id.
