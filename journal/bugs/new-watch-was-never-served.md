# A new watch was never served beside a busy one

**Found by** an independent test (CD1). Release 0.2.0 has it too.

**How it showed.** A direct stream's reader took 100 ms over each reply, and one watch changed by 2 MB/s. A second watch got neither its state nor `ended` in 40 s.

**Cause.** A watch's page was sent only when no watch had an event waiting, and only follows were given [turns](a-busy-watch-silenced-a-follow.md). The time that the client took did not count toward the watch's limit.

**Fix.** Whatever is joining gets a turn. A page leaves out the keys that have changed since its watch was registered, so it may overtake those changes. `reset` goes in the lane that is never held, so it comes first, and `caught_up` queues behind the changes.

**Tests.** `a_watch_gets_its_state_beside_one_that_keeps_the_client_busy` and `a_page_that_overtakes_a_watchs_own_change_leaves_caught_up_behind_it`. Both failed before.

**Cost.** While a watch cannot join, a saturated stream's other watches get half of the time. A page that gets through unaided ends the turn, so that a prompt reader's changes are not held.

**Not taken.** Queueing pages behind the changes would need a second limit on reading ahead, and would count them against the backlog.
