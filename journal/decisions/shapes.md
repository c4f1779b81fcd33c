# The main job has three shapes

It adds to [the load generator's cost](generator-cost.md), which left many clients and unary calls unprofiled.

**The problem.** The headline came from a few connections that batch hundreds of calls, with no TLS, on a store that was a minute old. No customer runs that.
A study of release 0.3 on three nodes of two cores found that it held 170,000 writes/s that way, and 15,000 from 1,000 TLS clients with three reads a write.
Work that is judged by the first figure would not touch the second. Even that study could not be trusted, since the generator took five cores, and was never ruled out as the cause of the tails.

## The shapes

`fleet` and `crowd` keep `chat`'s mix, and change who calls and what the store holds. They are files like any other workload, so a workload now carries its callers, its history and its length.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does `fleet`'s history live? | In a second log of every tenth room | In the log that new messages go to, which is more real. But the rule that expires new messages would take the history too, and a page could not be checked exactly |
| How is a page of it checked? | A record's stamp is its number, so a page must be exactly the numbers before a known one | Remembering positions would take 160 MB, and would not survive `--skip-preload` |
| How does a reader scroll back? | From the first record of a page that was read earlier, as a real one does | A random position needs those positions. So an older page is in a room that was opened some seconds before, and is warmer than a jump to a date would be |
| In what order is it loaded? | 20 records for every room, ten times over | A room at a time is quicker, but leaves each room in one place on the disk, which no old store does. One record at a time is twenty times the writes |
| What is "any node"? | Each client has one connection, as behind a balancer of connections | A random node for each call has three times the sockets, and on 300 nodes would be 300,000 |

## A cheap generator

Each of the 1,000 clients was a whole pipeline, with tonic, hyper and h2 beneath it. A call passed through four tasks and their queues, and every client woke twenty times a second to look at its timers.

| Option | |
|---|---|
| Make the real client cheaper | Worth doing for its users. But the generator would still be as dear as whatever the client becomes, and unary calls do not use it |
| More threads | Done too: 16 in place of 8. But the target is over three times the baseline, which would take more cores than the machine has to spare |
| **Clients of the generator's own** | Chosen for `crowd`. One loop writes each call to its socket, with the server's own frames and HPACK. They keep to the node's windows and its limit on calls |

`fleet` keeps the real client, because it must judge changes to that client, such as gathering calls, and must survive a failover. `--client` switches either.
Lean clients send no pings and never retry. [The baseline](../runs/baseline-of-the-shapes.md#the-generator) has both kinds side by side.

tonic's stubs stay behind `--unary` in the other workloads. The tests of storms use them, and an independent implementation of HTTP/2 is worth having there.

## Probes

The nodes count probes as writes, and a probe has no reads. So 2,000 of them a second made a write look cheaper by the nodes' count, and dearer by the generator's.
The report now gives their rate, and the cost of a write with the probes charged to it. `crowd` probes each shard only once a minute: at 4,000 writes/s the default was half as many writes again.

## The search

Searching with whole runs would take an hour for one round of `fleet`. Short steps are quick, but flatter a store. So steps of 10 s choose the rate, and only a whole run counts.
The rates rise by a quarter, so a figure may be up to a fifth below what a build could hold. That is enough for targets of three to five times, and `--rates` does the rest.

## What went wrong

- **The first lean clients took 27 s to connect, and we blamed the nodes,** which do ration handshakes. It was partly ours: a set of dials that was empty when it was polled woke nobody when its first dial ended,
  so nothing happened until a call timed out. A test that should take 4 s and took 281 gave it away. It passed all the same, since it does not judge time.
- **The first lean clients were hardly cheaper:** 3.7 cores at 15,000 writes/s, against 4.0 to 4.7. We had guessed that the cost was in the tasks and queues. Much of it was sleeping and waking, on a thread for each core, for every reply.
  With a thread for each 25,000 calls a second, which reads its sockets only once in a round, 19,500 writes/s take 1.7 cores. The profile is then flat, and over two fifths of it is the kernel.
- **An admin cannot be limited to a prefix.** `fleet`'s rule needs an admin, and its load should come from a user whom the access rules confine. So the run that preloads sets the rule, and later ones leave it alone.
