# Dead dials kept a cluster down for as long as its clients called

**Found** on [twelve machines](../runs/format-7-on-machines.md#a-restart-of-all-beside-a-crowd), and listed as `crowd-keeps-peers-out`. An independent test then showed it on one machine, and found that the listed cause was not the main one.

**How it showed.** Three secured nodes shared a core, and about 2,200 Rust clients put a light load on them. After a restart of all, or a pause of 3 s, a quarter or more of the calls failed until the load ended. Every shard had a leader by then.

**Cause.**

1. The kernel's queue of new connections is strictly in order, and keeps a dial that its client has closed. Clients give a dial up after 2 s. Once the queue was longer than 2 s of work, the node spent its handshakes on dead dials.
2. Those never led to credentials, so they used up the allowance for handshakes, and living dials were then refused.
3. Links between nodes waited in the same queue, and shared that allowance.
4. The listener took one connection in each round of its thread, however long the rounds were.
5. While a call waited, a client dialled a node that was down ten times a second or more.

**Fix.** The node empties the kernel's queue into a lobby, where a connection takes a file and nothing else.

- One whose client hangs up is dropped unread. A TLS handshake also ends if the client has left before the node's first answer, which is the costly step. That holds on the `--http` port too.
- One whose first bytes ask for a link goes in at once. From a known address it has an allowance of its own.
- While a crowd is getting through, the newest goes next. Up to 32 go in within one round.
- The Rust, Go and Python clients pause for a quarter of the outage so far between dials, up to 500 ms. The Node and JVM clients bind the Rust one.

**That was not enough.** With 3,333 clients and a pause of 3 s, four fifths of the calls still failed to the end, in two runs of three, with no dead dial in the queue.
Each round served 64 open connections and up to 32 handshakes. So an open connection waited over 2 s for its turn, its client hung up, and the node lost one for each that it gained.
Now a thread lets in more than one newcomer in a round only early in each lap of its due connections.

| Open to newcomers, of each lap | Calls that failed, of 260,000 | Of those due from 24 s after the pause |
|---|---|---|
| 400 ms | 150,077 | 68% |
| 100 ms | 52,692 and 82,432 | 2% and 23% |
| **25 ms** | 16,364 | None |
| Only while no connection waits | 28,498, and clients were still dialling at the end | None |

Each figure is one run of 36 s, with 3,600 clients and three nodes on one core of a busy machine. The second run at 100 ms was being profiled. My first guess was that newcomers needed more time, not less.

**Not chosen,** by reasoning and not by trial.

- *Peers by their addresses,* as first planned. Clients on a node's machine share its address, and a new node's is unknown. First bytes can be forged, but that buys only what any stranger gets once the door has opened.
- *Always the newest first.* A flood that redials as soon as it is answered would bury an honest client for good.
- *Hanging up on the oldest when the lobby is full.* With a low limit on files, that would refuse a small crowd which the kernel's queue holds well.
- *A longer wait for each further dial.* It would slow the return from a cut that a proxy hides.

**Tests.** `dials_that_were_given_up_are_never_let_in` and `a_peers_link_goes_in_before_a_crowd_that_came_first` are in `server/entrance.rs`. The second replaces the marked test, which asked the `Rush` to let in a link that it cannot recognise.
`a_link_needs_no_turn_behind_a_crowd_unless_its_address_is_a_strangers` covers the allowance, and `a_node_that_is_late_serves_its_connections_between_one_newcomer_and_the_next` the laps. `the_hello_of_a_client_that_has_hung_up_is_not_answered` covers TLS. Each client has a test that a node which has been down for a while is dialled seldom.

**What is left.** No call failed from 24 s after a restart of all, with 3,000 Rust clients or with 4,545 of the benchmark's lean ones. But calls failed or waited for about 16 s, where 5 s and the handshakes' CPU come to 10.
Those nodes shared one core, and serving the clients that were already in took most of it. That is part of `crowd-connects-slowly`. No crowd of Go, Python, Node or JVM clients was tried.

**Cost.** After an outage of 2 s or more, a waiting call finds its node up to 0.4 s later. Handshakes that lead nowhere can take a third sixteenth of a core. The lobby can hold a quarter of the open files, and the kernel keeps up to 8,192 more sockets' unread bytes.
A connection to the `--listen` port that closes its sending side before it is let in gets no answer.
