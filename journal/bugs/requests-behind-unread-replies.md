# Requests behind unread replies were not counted

**How it showed.** Twenty connections that sent batches and read no replies took a node past `memory = "128 MiB"`.

**Cause.** A stream takes no requests while its replies wait, so they filled the connection's window of 4 MiB. No budget knew of that.

| Option | Verdict |
|---|---|
| Lend windows as they are needed | On paper. A window cannot be taken back, so idle connections would keep theirs, and every new one would start slowly |
| Stop reading the socket | Not enough. The client's window updates lie behind its data, so the pause might never end |
| **Stop reading, and close the connection if that lasts** | Chosen |

**Fix.** What a connection's calls leave unread, beyond 16 KiB, is charged to a budget of its own (`http2/held.rs`). A connection may hold as much as that has free.
It asks again every 50 ms, so the largest holders go first and make room for the rest. The pause first lasted 2 s. New calls on a paused connection wait for it too, and the test then took 190 s. It is now 200 ms.

**Tests.** `streams_whose_replies_are_never_read_do_not_pile_up_on_many_connections`, and `a_connection_with_no_room_for_its_unread_requests_is_paused_and_then_ended`.

**Cost.** While the budget is full, an honest client that stops reading for 200 ms with many requests waiting loses its connection, and must retry. The budget has no share for each credential.

## The rest of HTTP/2's buffers

An unfinished frame of 256 KiB, unsent output and bursts of headers were still not counted. 560 such connections took a node of 128 MiB to 181. They now go to the same budget, with three more rules.

| Rule | Without it |
|---|---|
| Data is passed on as it comes, and is then charged as a half-received message | Honest clients on slow links would fill the budget with unfinished frames, and a pause would keep those from ever finishing |
| Once the budget is overdrawn by half, a connection with no room is closed at once | A connection is charged after a read, so hundreds could each overshoot for 200 ms |
| Connections without credentials are not charged | Strangers could fill the budget with headers, and have clients hung up on. Our first version allowed that |

Smaller frames were weighed on paper. They would bound only one of the three, and cost large messages more frames.
The tests are in `crates/http2/tests/held.rs`. TLS's own buffer of unsent output, at most 64 KiB, is not charged.
