# Go's watches that shared a set never caught up

**Found by** an independent test.

**How it showed.** 100 watches in one set, read slowly, gave the same 3,900 of 10,000 keys for ever.

**Cause.** Since release 0.4 a resumed watch gets a difference and no reset. Its cursor moves only when it has caught up. Go took only a state that began with a reset whole, so it paused each watch amid its difference, which then began again.

**Fix.** Go takes all that comes before a watch of a prefix has caught up. In Rust the caller of `Subscriptions::poll` decides what to decline, so there a watch that is declined before it has caught up forgets its cursor, and begins with a reset. Python pauses only at 4 MiB for each watch, which no difference reaches.

**Tests.** `TestWatchesThatShareASetAllCatchUpThoughItIsReadLate` and `a_watch_that_is_declined_amid_what_it_lacks_gets_the_whole_state`.

**Cost.** A Go set can pass its limit by the differences that are arriving, each of up to 1 MiB. The Go clients of 0.3 and 0.4 still have the bug.
