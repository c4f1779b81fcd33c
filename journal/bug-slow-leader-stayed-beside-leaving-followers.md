# A leader with slow reads keeps leading if both its followers are leaving (open)

**How it showed.** In two of about 10,000 simulator seeds. Two of a shard's nodes were being decommissioned, the third led with reads of up to 2 s, and no write was taken within 5 s.

**The cause.** A leader that is held up by its reads hands over only to a voter that is willing, and one that is drained or leaving is not. In an election all three
count as unfit, so the map's order decides, and it names only the slow one.

**The test.** `progress::so_does_one_whose_followers_are_both_drained`, which is expected to fail.

**No fix has been tried.** Accepting an unwilling voter is not enough: a leader that the map no longer wants hands the shard straight back, so that the move can go on.
