# An HTTP/2 server of our own

With 1,000 separate clients each call has a frame, a read and a write to itself. The front end then cost 58 to 71 µs for a `chat` write
and its read, in a flat profile, and [tuning it](front-end.md) had gained nothing. In hyper a call is a task of its own. Its bytes pass
from the connection's task through `h2`'s queues, behind one lock, to that task, and back the same way.

`crates/http2` serves every gRPC call instead, and polls each call's future and body from the connection's own task. In the first run, on
a busy machine and without LTO, the front end's threads took 29.5 µs instead of 57.9 (measured).
