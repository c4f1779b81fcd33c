# Clients' searches slept on after an outage had ended

**How it showed.** After a restart of every node, the Rust client took up to a second longer than the nodes. Go and Python do the same.

**Cause.** Old searches pause for up to a second. One that succeeded made the others' next pauses short, but not those that had begun.

**Fix.** It now cuts those short too.

**Tests.** `writes_to_many_shards_resume_as_soon_as_a_long_outage_ends`, in each library.

**Cost.** One more scout for each search, at most every 2 s.
