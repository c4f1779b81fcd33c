# Slow links looked like overload

**How it showed.** [On 12 machines](../runs/loops-on-machines.md), nodes refused 7% of the calls at the limit `requests`, while each used 3.5 of its 8 cores. A write took 25 to 50 ms there, and the floor's took 10.

**The cause.** A node counted a queue as standing once the requests in flight were 25 ms of its throughput. After a second it allowed only 50 ms, and a connection got less than that.
But requests that cross links are no queue. Where they take about 50 ms, the lower limit lowers the throughput, and that lowers the limit. In a model with a delay of 60 ms and room to spare, 27% of the load was served.
Nothing showed on one machine, where a write takes 5 to 10 ms.

| Option | |
|---|---|
| Learn the wait that has no queue, as BBR does | On paper. A node that starts under load is cut before it has learned it |
| Cut only while the loops are busy | On paper. Loops that batch spent 60 to 80% of their time in turns here, with half of the cores idle |
| Cut only after waits of 250 ms, for every budget | Two stories failed: floods of cold reads and slow copysets were no longer refused. Those waits include no round trip, or are already compared with others |
| The same for the node's own budget, with a cut that stays | On paper. After one surge a node with slow links would stay cut |
| **The same, and the higher limit is tried again after 4 s** | At first a trial could end after 0.1 s, before anything with a delay of 200 ms had finished, and 11% was served. It now lasts half a second at least |

**The price.** Under a lasting overload the queue now grows long again every five seconds. In the model the median wait at twice the capacity is still 50 ms, and the capacity is served. Short timeouts have [a limit of their own](../decisions/retry-storms.md).

**The test.** `slow_links_are_not_taken_for_overload_even_after_a_surge`, which fails on the old rule.
