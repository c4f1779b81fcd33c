# What a known issue's mark excuses

A test that shows an open bug asserts the promise, and is marked so that the suite still passes. The Rust mark accepted any panic. So a test
that was marked for a stall passed if it lost a write, and the 21 that were marked `sometimes` could not fail at all. Thirteen of those were whole simulator seeds.

| Option | Verdict |
|---|---|
| The mark names the panic's text | Chosen for every failure but a simulated stall |
| The same for stalls | The panic ends the story before its history is judged, and says nothing of how long the stall would have lasted |
| The mark gives the longest stall, and the checks of the 5 s consult it | Chosen. The story goes on to its end |

The limits were found by running the 45 marked stalls with 6, 7, 8, 10, 13, 16, 20, 30 and 60 s, and each mark allows 2 to 5 s more than the first that passed.
Ten stories hold back a catch-up or a node for good, so they get `stalls_until_healed`, and must resume within 5 s once the faults end.

That showed stalls longer than the list had said: up to 30 s on a link that loses half its frames, and beside reads of 4 s. One seed with large writes on a narrow link was not over after 60 s.
No marked story turned out to hide a lost write. Within minutes the new mark caught a test that had begun to fail for another reason.

## What is still weak

A marked seed tells its story only while timing stays the same. One more byte in each message was enough for 12 of the 13 to pass. They still run every check, but they no longer
show their issues. Each needs retelling as a story that sets up its faults by hand.
