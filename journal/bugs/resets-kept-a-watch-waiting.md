# A watch that got nothing but resets never ended

**How it showed.** In one of 18 fault runs, a forwarded watch of a prefix ended 5.14 s after it was added, against a promise of 5 s. It had got one `reset`, just as its node was cut off.

**Cause.** All three clients took any event as proof of service, and began their timeout again. A node sends `reset` when it registers the watch, before it has read anything. A node that forwards is such a client.

**Fix.** A `reset` no longer counts.

**Test.** In each client, a scripted node sends `reset` and ends the watch, again and again: `a_watch_that_gets_nothing_but_resets_ends`. The fault run itself was not repeated.
