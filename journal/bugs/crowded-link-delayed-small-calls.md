# A crowded link delayed small calls

**How it showed.** In `crowded-link` each client sends 800 KB of 8 KB calls over 2 Mbit/s. Small calls waited 5 to 10 s in 8 runs of 12, in all three libraries.

**Cause.** The whole crowd went into the socket at once, so small calls and pings waited behind it. A node answered only whole messages, so it was also taken for lost, and calls were sent again.

**Fix.** A node that has been receiving for 50 ms with nothing to say widens HTTP/2's window by a byte, which any client takes for a sign of life. And the clients keep calls of
2 to 128 KiB in their outbox, beyond what the link delivers in a round trip and half a second. Pings measure that, and not replies, so that a slow shard's calls hold up no other's.

Small calls then waited 1.4 to 2.8 s in four runs.

**What failed.** The signs of life alone: small calls still waited 3.4 to 5.6 s in four runs, behind the data.

**Tests.** `a_small_call_does_not_wait_behind_a_crowd_of_larger_ones` in each library, `window::tests`, `a_client_whose_frame_trickles_in_keeps_hearing_that_the_server_is_there`, and the scenario.

**Cost.** A ping for each message with 16 KiB of such calls. After a lull, a burst of them takes a few round trips to get going.
On loopback, 2,000 writes/s of 8 KB took as long as before; the highest rate was not measured. A crowd of calls under 2 KiB is still first come, first served.
