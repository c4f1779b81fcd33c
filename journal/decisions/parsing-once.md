# Parsing once, replies by hand, and unary calls without tonic

**The problem.** A `chat` write cost 25 to 29 µs on full nodes, of which the front end's threads took 4.3. The target is 13 in all, 74 with unary calls and 56 with 1,000 clients.

## What the profiles showed

They were taken on a busy machine, so they say only where to look.

- **On the stream,** a call was walked three times (to check it, to find its worker, and in the loop) and copied four times. A reply was built as a message of prost, which then walked it three times.
  All of that was about 3% of the nodes' CPU. A busy client ends a message just past 64 KiB, which was the limit for a plain one. So in an overload, when it matters most, full messages went through prost.
- **Unary calls** spent half of all CPU on the front end's thread, and nine tenths of that outside the kernel: allocations, copies, and misses on large futures that had gone cold.
  Each write was also encoded and hashed twice.
- **With 1,000 clients,** the kernel had 58% of that thread. A call is one read and one write of a socket, and nothing else stood out.

## What was built

- The front end parses each plain call into an *outline*: its tag, its kind, its numbers, and where its names and value lie. Outline and bytes are copied to the worker's buffer, and the loop makes the command from them.
  A batch has too many fields for that, and is still parsed twice. A plain message may now have 192 KiB.
- Replies are written straight from our types into the message (`proto/wire.rs`), and the Rust client reads them the same way. Tests hold both equal to prost, for every damaged byte.
  A read's answer is still made as a value first: the shard does not write into the reply.
- The unary methods of `Store` go from HTTP/2 to the node with no router and no tonic. They keep the same checks of credentials and room, and drop their headers before they wait.

## What each gains

Three nodes of two cores, 40,000 shards, `chat`, data in memory, builds without LTO, on a quiet 32-core virtual machine. Variants ran side by side for 4 s, three times, and changed places.
Figures are µs for a write and its read.

| Load | Build | In all | The front end's threads |
|---|---|---|---|
| 100,000/s | Before | 40.5, 39.4, 40.2 | 5.4, 5.3, 5.3 |
| | Replies by hand | 38.6, 39.4, 40.2 | 5.3, 5.3, 5.4 |
| | And one parse | 39.5, 38.3, 34.7 | 5.2, 5.0, 4.4 |
| | The same with TLS and access rules | 38.3, 35.4, 39.0 | 5.7, 5.2, 5.7 |
| Unary, 30,000/s | Before | 117, 117, 118 | 58, 56, 58 |
| | Without tonic | 109, 108, 108 | 45, 44, 44 |
| | And headers with no allocation, among [the rules for storms](unary-storms.md) | 109, 107, 108 | 45, 43, 44 |
| 1,000 clients, 40,000/s | Before all of these | 95, 94, 90 | 50, 50, 46 |
| | After | 94, 94, 89 | 50, 50, 46 |
| | After, with TLS and access rules | 97, 90, 87 | 55, 49, 46 |

**The two changes on the stream gain 1 to 3% each, which is about the noise.** In the runs near 35, the second loop ran for less of the time. TLS is lost in the noise too.
**The targets for small callers are missed.**

## Beside the last release, and resting earlier

The same with LTO, on a contended host. "Resting earlier" scales the shares at which a node rests and doubles its period, by 0.33 and 0.4. It was a switch, and was not kept here.

| µs; write p50 in ms | `5a2d934e` | Now | Resting earlier |
|---|---|---|---|
| Unary, 30,000/s | 115, 116, 123; 6.0, 3.8, 1.9 | 103, 92, 96; 6.1, 3.9, 2.1 | 76, 66, 57; 10.5, 8.4, 5.4 |
| 1,000 clients, 40,000/s, with the generator's cores full | 98, 98, 102 | 93, 93, 97 | 125, 81, 89 |

**The hand-over between threads** was counted once, for `chat` at 100,000/s on two cores. A node made 11,500 switches a second: 7,900 on its two loops, 2,600 on the front end and 900 on the log.
Resting earlier kept it on one loop, with 2,400: 700, 800 and 900. A longer least pause for the front end saved none. So the loops' turns set the number, and the hand-over itself was left alone.

## Wrong guesses

- **That parsing was the front end's cost.** It is rounds: waking, polling, and a read and a write for each socket.
- **That what the front end saves is saved.** With unary calls the loop took 55 µs before and 59 after. A node below the load at which it rests spends spare time on more turns.

## Not built

| Option | Why not |
|---|---|
| The front end makes the commands | One connection's thread would hash and allocate for all loops, and they would free across threads |
| Unary calls with no future, as rows of their connection | It would have to repeat the checks of credentials and room, and the search for the leader |
| One system call for a round's sockets, by io_uring | The kernel's time was in TCP itself, and little of it in entering |
