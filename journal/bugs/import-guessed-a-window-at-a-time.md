# An import guessed, a window at a time, which file it was looking at

Its rules are superseded by [parts that the user names](../decisions/import-parts.md), which also closes what was left open here.

**Found by** an independent test (G1, G4, G5, G11, G15, G19, G20) and a review (H8). The ledger had been [mended](import-repeated-an-edited-file.md) [twice](import-guessed-at-a-further-file.md) before.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| G1 | An export that held `flotilla/import/` keys lost 4,000 records of 5,003 | The file's copy of the ledger overwrote the live one | Such lines are left out, with a note |
| G4, G11 | Past 64 MiB, joined files put old keys over live ones, and a next part was refused for good | Keys were recognised by those in one window | A first pass surveys the whole file, and every decision rests on that. A pipe is copied to a temporary file for it |
| G15 | Rerunning two files undid a live put and a delete | Only the last file's keys were remembered, and any others were put again | Keys have runs and names, as logs do |
| G5 | An edited part was imported again | A name was kept only with a batch | A name that adds nothing is kept too |
| G19, G20 | A part was doubled after a joined run, or lost a line that equalled the one before | A new name was trusted, or a match was, where the lines fit both | The ledger keeps the hash of each entry of its last time. A new part that overlaps those in any way is refused |

Only entries of the last time can be both old and new, which is why no others need hashes. Keys have no time, so all of theirs are kept.
Two kinds of evidence spare plain use from refusals. A file with the very same lines, once unnamed and then named, is the same file. And a file whose records are all later than another's shares no line with it,
so monthly files may repeat their keys.

**Options that were dropped.** A hash that can be composed finds a part at the end of a joined run, but not within one. A bounded list or a sketch of hashes makes the result depend on a room's size.
A register of names in one partition needs rights there, and says nothing of which rooms a killed run reached. The first version passed over keys that began with all of the last file's, as 0.2 did.
The model's seed 28 showed that this drops a line with exit status 0, so only ledgers of 0.2, which have no hashes of keys, still get that.

**Tests.** `each_line_is_written_once_whatever_is_split_joined_edited_killed_or_run_again` runs 1,000 seeds with windows and batches of a few lines. Four cluster tests in `import.rs` have the cases above,
and `upgrades.rs` finishes an import that 0.2 began. Three older cases asserted the guesses: an edited file's keys being put again, and twice a new name on a file that begins with a run of one time. They were replaced.

**Cost.** Up to 17 stored bytes, and 8 in memory, for each imported key. A pipe needs room in `TMPDIR`. A second file of keys needs `--part`, and an edited one is refused.

**What cannot be told.** A file with exactly the lines of one that had no name is taken for it. A file with no name that begins with all of a log's lines is taken for a longer copy.
Keys that 0.2 had already forgotten are put again by a named rerun.

## What the first fix got wrong

An independent test then broke it.

| Id | What went wrong | Now |
|---|---|---|
| U7 | Keys that equalled those of a ledger of 0.2 were passed over for ever | Not if the file is later than the next run |
| U8 | A part whose keys 0.2 had merged or forgotten looked new | It is refused if a log's ledger names it before another. That leaves only files that give the room no record |
| U9, U14 | Files joined in another order, or a part that shared a key, undid a live write | A line that is in already stops the import if its key has since got a value that no import gave it |
| U10 | A pipe of one line needed a writable `TMPDIR` | Up to 64 MiB stay in memory |
| Z2 | The check for U9 was skipped if the file was later than any run | Only if it is later than all |
| OA3 | The check for U8 missed a part of 0.2 whose keys the next part, imported by this release, had carried on. Its rerun brought deleted keys back | A part that 0.2 named is refused once any later file has given keys. The test is `a_part_from_release_0_2_is_not_put_again_once_the_next_has_carried_its_keys_on`. It costs nothing: 0.2 refused that rerun too |
| OA8 | A part that had failed was run again after the next, and put its keys over that one's | It stops at a line that would replace a value from a file with later records. The test is `a_part_that_comes_late_puts_no_key_over_that_of_a_later_part`. Such a file costs a read for each key. Skipping the line was the other option, but files that are split by room have no order |
| GB8 | That late part still replaced a value that had been written live after the later part's | It replaces only what earlier files gave. Nor does it put a key that a file gave and that has since been deleted: the ledger keeps the hash of each key's name too, which is 17 more bytes for each |

What is left of GB8 is `undated-part-is-overwritten`, for which no fix exists. A file of keys alone is imported, and then one with records. The first may be the users as they were before that history, or after it.
The two runs have the same files and commands, and need different values. Refusing both would break the first, which is the usual order.
