# Alerts instead of padding

**The problem.** A link's socket wakes its reader only once 256 bytes are unread, so that an idle node sleeps through its neighbours' heartbeats. Every frame that could not wait was therefore followed by 260 bytes of padding.
That was 260 of a frame's 370 bytes of overhead. Thin nodes send a frame for every second or third write, and the customer pays for each byte between zones.

## Options

| | Verdict |
|---|---|
| Pad only up to 256 bytes, and have a reader that holds part of a frame lower its mark | On paper. It spares only large frames, and under TLS the reader cannot see that it holds part of a record |
| A busy reader lowers its mark and says so in its heartbeat, and waits for the sender's consent before it raises it | On paper. It needs a reply, a state for the wait, and a rule for what counts as busy |
| The reader stays alert for a time after each urgent frame | On paper. The two ends' clocks would decide whether a frame is heard at once |
| **The sender says it in the frame's first byte** | Built |

A frame that cannot wait now *alerts* its reader, which lowers its mark to one byte. A frame that can wait, which is a bare heartbeat, raises it again. Only the first frame of an alert is padded.

## Why no frame is left unread

Both ends take the state from the same bytes in the same order. Take any urgent frame that has arrived and is not yet read.

- If it is padded, at least 256 bytes are unread, which wakes the reader under either mark.
- If not, an alerting frame came before it with no heartbeat between. Either that one is still unread, and the same argument applies to it, or it has been read and the mark is low.

One gap remains, between a read and the lowering of the mark. So the reader reads again after it lowers it. Empty frames, which are padding and keep-alives, change nothing at either end.
A frame that a full queue drops changes nothing either, since the sender's state moves only when a frame is queued.

The price is two calls of `setsockopt` and one needless wake-up for each busy stretch. A link has alerts if both ends speak format 7, so they need no finalizing, and a node of release 0.3 gets padding as before.

## Figures

Measured on a 32-core virtual machine, three times each, for 6 s. Bytes are all that crossed the loopback for a write and its read, with clients' traffic and IP headers.
Seventeen nodes of one core served 85,000 writes/s of `chat`.

| | Bytes a write | µs a write | p50; p99, ms |
|---|---|---|---|
| Padding | 1,091; 1,094; 1,102 | 54.3; 51.7; 51.9 | 12.0 to 12.2; 19.1 to 19.3 |
| Alerts | 931; 929; 930 | 50.4; 48.4; 48.8 | 11.6 to 11.9; 18.8 to 19.1 |

The second build had other changes, but none that acts on a node which rests for whole periods of 5 ms. We had not expected the 6% of CPU. It is probably the twenty empty frames of each padding, each of which had its checksum checked.

At a light load the share is larger. On a shared machine, once each, with three nodes, 200 TLS clients and 2,500 writes/s, a write and three reads took 6,858 bytes before and 4,005 after.

**Left.** A frame still has about 110 bytes of overhead, of which TCP and IP take 52 and the envelope 13. Compression was not built.
