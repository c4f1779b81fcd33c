# What hundreds of clients cost, at both ends

**The problem.** With 200 real Rust clients, the generator took 4 to 5 cores for 15,600 writes/s and three reads each, which is 65 to 80 µs a call. The goal for `fleet` is 72,000 writes/s.
Each client calls each node a few hundred times a second, so nearly every call is a packet.

## Where a call's time went

One thread with 20 clients, on a shared machine: the kernel 27%, Tokio 18%, h2, hyper and tonic 10%, TLS 15% with its handshakes, and the client's own code 4%. No function of the call's path took over 3.3%.
A message went from the pipeline through a queue to hyper's task for the body, and then to the connection's. Its reply came back through a third task, and two timers were set and cancelled on the way.

| Option | Verdict |
|---|---|
| An HTTP/2 client of our own, as the generator's lean one | Not built. It would save at most h2's 8%, and must be right behind any proxy |
| **The stream directly on `h2`** | Built. The pipeline hands its messages to h2, and the task that reads the socket decodes the replies. Subscriptions and forwarded calls still share the connection that is pinged, through a small adapter |
| **One timer for the pipeline, moved only when its time changes** | Built. The link, which knows whether it has asked anything, now judges all silence |
| **The generator reads once in a round, on as few threads as the rate needs** | Built. Lean clients did so already |

With one thread for both, on a shared machine and once each, a write and its reads took 106 µs before and 83 to 93 after. So the client's changes and the rounds gave about a sixth, and the rest of the gain below is from fewer threads.
They were not timed apart any further.

Three runs each of 6 s on a 32-core virtual machine, against the same three nodes of two cores, with `fleet`'s calls and an empty store:

| Writes/s | Cores before | Cores after | µs a call | Write p50 before; after, ms |
|---|---|---|---|---|
| 15,600 | 5.0; 5.1; 5.1 | 2.5; 2.4; 2.7 | 81, then 40 | 4.7 to 6.8; 4.4 to 6.4 |
| 30,000 | 6.7; 6.7; 6.4 | 4.2; 4.1; 4.4 | 55, then 35 | 12 to 17; 9 to 11 |
| 50,000, against nodes that ask for gathering | | 5.9; 5.2; 5.8 | 28 | |

So 72,000 should take about 8 cores (*projected*). The floor is about 12 µs for a call that has its own packet, and the profile is still flat.

## Gathering calls

A call that waits for others shares a packet with them. The question is who decides.

| Rule | Verdict |
|---|---|
| Always, for a fixed time | Callers who each wait for their reply lose a third of their rate, [as with earlier rests](resting-earlier.md), to save CPU that nobody wants. It stays as the Rust client's option `linger` |
| For a share of the latency that the client sees | On paper it has the same fault, and a far client would wait longest |
| Send only when a reply comes | On paper it gains nothing, since a message's reads and writes are answered apart, so replies outnumber messages |
| **For as long as the node asks** | Built, in all three clients. `gather_micros` grows from 0 to 4 ms as the node's CPU fills |

A client does not wait if the node has answered all its calls, or if eight are ready. These runs had a trial rule for the node's timer, under which no rate held.

| Writes/s | Gathers | Write p50, ms | p99, ms | Node, µs | Generator, cores |
|---|---|---|---|---|---|
| 40,000 | No | 19; 17; 23 | 43; 41; 51 | 116; 116; 113 | 5.1; 4.9; 5.3 |
| | Yes | 18; 12; 19 | 42; 38; 44 | 117; 115; 114 | 5.1; 4.7; 5.1 |
| 50,000 | No | 29; 25; 37 | 63; 52; 73 | 96; 95; 91 | 6.2; 6.2; 6.0 |
| | Yes | 24; 16; 21 | 53; 38; 52 | 95; 90; 92 | 5.9; 5.2; 5.8 |

With the timer's real rule, and six runs at 30,000 writes/s, gathering took the median p99 [from 29 ms to 19](pacing.md), though the ranges overlap. At 42,000 it took the packets of a write and its reads from 7.0-7.6 to 5.4-6.5.

**A wrong guess.** We expected four calls to a packet, and half the node's cost. But three quarters of a socket's cost is sending, and a full node already sends each connection one packet in a round. Gathering saves it only reads.
It shortens the queue at a node that is full, and does little before that. To share more, the node would have to hold its replies for longer.

## Crowds and idle clients

- **Handshakes used P-384 twice over,** and that took over half of the CPU of a client that was connecting. Certificates had it because it is the default of the library that makes them, though the code said P-256.
  When that was mended the profile hardly changed, because the TLS library also offers P-384 first for the key exchange. Both are now named: P-256 and X25519. Certificates that exist keep their curve until they are replaced.
- **Each address had two askers that dialled every 200 ms,** with no backoff. Now it has one, which opens a second connection only while the first is unanswered, and pauses for a random time that grows to 1 s.
- **Every refresh of the routes made a new connection,** in every client at once. It now uses an open one.
- **An idle link was pinged each second.** The pause now doubles up to 20 s, which balancers' usual idle limit of 60 s allows. The first call to a node that has died unseen waits for a tick and a ping, about 400 ms.
  If that call is a write and no other node can serve it, its outcome is unknown, where it would have been known as not applied.
- **The Go client has fixed windows,** since grpc-go otherwise answers nearly every reply with a ping.

A thousand TLS clients, each with three connections and all on one thread of the generator, were connected after 21 to 23 s. With P-256 certificates alone that took 10 to 13 s. With X25519 too, on eight threads, it took 3.2 to 3.9 s.

**Backoff is not enough by itself.** Of 1,000 Go clients that started together on two cores, 456 wrote, against 290 to 420 before. With pauses three times as long, 643 did, and we did not keep that.
The node still pushed out connections that were nearly done.

It now leaves a crowd in its backlog, but only for 3 s. On a machine with over twice as many runnable threads as cores, the Go clients were slower than that, and 42, 291 and once all 1,000 wrote.
Counting their failures showed that the askers were no longer the storm. The *links* were: one that is wanted dials again within 100 ms, and 2,000 a second were hung up on, each after half a second.
So a link that is refused or hung up on before its first answer now pauses for four times as long as that took, up to 2 s. A node that is down refuses at once, and is dialled as often as before.
With that, 872 and 422 wrote, and the crowd still does not reliably get in. Longer limits on each attempt made it worse, at 85. Forbidding grpc-go's own redials changed little, at 883 and 601, and was not kept.

**Cheap handshakes uncovered a hole.** A stranger's handshakes are limited by the CPU that their steps take. With X25519 the steps cost less than accepting and closing the connection, and strangers took a third of a core.
Any stranger could have offered X25519 before. Each handshake is now also charged 250 µs for its connection.

Sessions are still never resumed, so that each connection is judged by the certificates as they are now.
