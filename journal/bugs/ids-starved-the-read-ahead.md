# Searches for ids left a fetch no room to read ahead

**How it showed.** Checksums made entries five bytes longer, which moved a checkpoint in the story
`a_burst_of_writes_that_each_need_the_disk_does_not_stall_their_shard`, and its shard took no write for 5 s. The trace showed 65 increments
applied for each fetch, and after that checkpoint one or two.

**The cause.** A fetch makes 128 reads at most, and reads ahead for 64 commands. Once a checkpoint has let go of ids with the burst's dates, each
command needs a search for its id, which counts as two reads, and searches come first. They took the whole budget, so no key was read
ahead. The next command then fetched its own key, and searched for the same ids again. The bug was there all along, and only the timing was new.

**The fix.** Reading ahead stops at the command that fills the budget, so a fetch serves about 42 such commands.

**Test.** `fetches::one_fetch_serves_many_commands_that_need_both_an_id_and_a_key`.
