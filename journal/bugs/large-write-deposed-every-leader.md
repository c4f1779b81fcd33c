# One large write on narrow links deposed every leader in turn

**How it showed.** With links of 8 or 10 Mbit/s and no other load, one `put` of 1 MiB had no outcome after 30 s, and caused 130 to 277 elections on 48 shards.

**Cause.** A peer was heard only when a whole frame had come, and no beat can pass a frame. The followers elected before the entry arrived, and discarded it.
The retry did the same to the next leader.

**Fix.** The link tells the host when more of a frame of 64 KiB or more has come. That time is excused: it is not silence, and it is taken off the round trip. The receiver adds it to the
clock that it echoes, so the sender does not think its links stalled either. A leader whose own link is narrow must still be replaced within 5 s, so the excuse ends after 1.5 s.
It lasts 30 s where another leader would be no quicker: when no other neighbour is up, or another's large frames were too slow within the last 30 s and came at most four times as quickly.

**What failed.** Counting the bytes only as hearing. The echo was still late, so at 8 Mbit/s the leader was replaced for making no progress.
And not comparing the rates. After one link had crawled and been mended, the next leader whose link crawled was kept for 28 s:
`a_leader_whose_link_is_too_narrow_is_replaced_though_the_last_one_was_too`.

**Tests.** The stories `a_large_write_on_*`, `a_leader_whose_link_alone_is_too_narrow_for_a_large_write_is_replaced` and `one_large_frame_on_a_slow_link_is_not_taken_for_silence`,
for which the simulator's frames now arrive in pieces; and `the_host_is_told_of_a_large_frame_only_while_more_of_it_comes`.

**Cost.** A leader whose link alone crawls is replaced up to 1.5 s later if it is sending large frames, and up to 30 s later if a second node's link was about as narrow [just before](#what-remains).
No format changed. A frame that takes over 30 s, which is 1 MiB at 280 kbit/s, is still taken for silence, and so is one of under 64 KiB that takes 750 ms.

## A narrow node kept leading while two neighbours sent it large writes

The fix brought this stall (seed 610004167). Both of the node's links seemed as slow, so it took the long excuse and added it to its echoes, and nobody replaced it for 30 s.
It cannot tell that from links that are all narrow, but the senders can. A frame now says how much of its echo is an excuse, and a sender that has a prompt link to
another node allows only the short one. Test: `a_leader_whose_link_is_too_narrow_for_what_two_neighbours_send_is_replaced`. The seed passes.

That takes 16 bits of the flags which were zero, and which earlier builds ignore, so the two kinds still work together. The narrow node hears that it was replaced only once a frame has crossed.
Counting only a link that was slow before the present frame began was tried first. It mended four of the story's five runs and not the seed.

## A link that had been mended excused the next leader for 30 s

Nobody knows that a link was mended until a large frame crosses it. So a slow link now earns the long excuse only for frames that begin within 2 s, as a prompt retry does.
An older one needs a second: a third node's, or the same sender's earlier. Test: `a_leader_whose_link_is_too_narrow_is_replaced_though_the_last_one_seems_to_be_so_still`.

Measuring what that would cost showed that the first bug was still there for a client that paused for 4 s or more between tries. The first leader had been given the shard back by then, and each of nine tries
deposed it again. A node whose large frames were slow is now given nothing by choice for 30 s, and such a write took three tries, with pauses of 4 to 28 s.
Test: `a_large_write_on_very_narrow_links_succeeds_though_its_retries_are_far_apart`. The cost is that leadership is even again that much later.

## A stall that lasted as long as the load

**Found by** the simulator, in seed 1100026466. A leader that was needed had a link of 2 Mbit/s, and was sent more large values than that carries. A small write had no outcome after 120 s. There were two causes.

1. A piece of an append was lost, so Raft went back to probing. Each answer to the dozen pings that had waited behind it made Raft send the same 789 kB again, for 3 s each time.
   An append that is sent again now takes the place of its twin, if that has yet to begin and no other came between. The test is `an_append_that_is_sent_again_and_again_goes_at_most_twice`.
2. Whenever the shard's backlog had room, the small writes that waited went into one append with a megabyte of large ones, and reached their deadlines on the way.
   Once the first has waited half a second, the small ones now go first, in an append of their own.

The seed then resumes after 10.4 s, and is marked with a bound of 15. It cannot meet the 5 s: 2 MiB were in the log when the link narrowed, and those take 8 s.
With only the first fix it still failed at 40 s. So it did with only a first version of the second, which waited a whole second for a large write at the very front, and never came into play.

**That fix starved large writes.** It sorted at every proposal, and its cost was thought to be that they get only the room that the others leave. An independent test (SE2) showed that callers who wait for each answer leave none:
beside 200 writers of 30 kB on links of 30 Mbit/s, a put of 100 kB timed out three times in three. Now a waiting write is sorted only once, and no later one passes it.
The test is `a_large_write_is_passed_only_once_however_many_small_ones_come`.

**Cost.** While a shard is so overloaded that its writes wait half a second, one of 64 KiB or more can wait up to twice as long.

## What remains

Since this was written, other shards' writes [pass a large one](../decisions/pieces.md). The rest stands.

**The large write itself has no fix.** It must reach a second disk before it is acknowledged, and 1 MiB takes over 5 s below 1.7 Mbit/s.

**Nor has a later write of its shard, while a shard has one log.** An entry commits only after those before it. To let it pass, a value would have to be sent ahead of its place in the log,
and to let other shards pass, frames would have to be cut up and interleaved. Either is a new protocol, and was not tried. The limit of 30 s stays, since beyond it only a new leader frees the other writes.

**Nor has a narrow link that moves with the leadership.** Take two histories. In one every link is narrow. In the other only the leader's is, and just after each election the narrowness moves to the new leader.
The same frames arrive at the same times, until the links that are no longer narrow carry a large one. In the first, some leader must in the end be left to finish, or the write never succeeds.
In the second, that leader keeps a sound majority waiting. Only large frames that are sent just to measure could tell the two apart, and on narrow links they would be the very stall that is to be avoided.

## A run of large writes

This is open, and no fix was tried. In seed 1437728396 the leader's links carry 1 MiB/s, and syncs of up to 400 ms come and go on its disk. Writes of up to 0.9 MB keep those links full, so its followers are over 2 s behind.
They give up on it, and one stands with a log that the other has just overtaken. That deposes the leader and elects nobody. The old leader has the longest log and wins again.
It sends again what the followers refused meanwhile, and takes 1.8 MB of new writes. Its opening entry has reached neither follower's log 2 s later, when a write has waited 5 s.
`seeds::a_leader_whose_narrow_link_is_full_of_large_writes_and_whose_disk_flickers_is_replaced` is expected to fail.
