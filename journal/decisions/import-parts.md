# The user says which part a file is, and the import never guesses

## The problem

An import decided from a file's lines whether it was a rerun, a longer copy, several files joined, or the next part. That judgement had been [mended](../bugs/import-repeated-an-edited-file.md) [four](../bugs/import-guessed-at-a-further-file.md) [times](../bugs/import-guessed-a-window-at-a-time.md),
and kept a hash of every imported key and of its name. Two wrong answers were left, both with exit status 0, and both were shown on real processes:

- `undated-part-is-overwritten`. Part 3 had only a key, and was imported before part 2, whose older value then won.
- `keys-repeat-an-old-import`. Part 2 put a key just as part 1 had under release 0.2. It was taken for a rerun, and the live value stayed.

The earlier entries prove that no fix exists, since two runs with the same files need different results. The proofs hold one thing fixed: that `--part` is a mere name, and that the command must succeed.

## The rule

`--part` alone says which part a file is. Its lines can only contradict that. Each log, and each partition's keys, remembers of each part a count and a hash of the lines taken, and the same of all that the file had.

- A part that has begun must begin with the lines that it gave. It may go on only while it is the last.
- A new part needs the last one to have ended. Where their order can change the result, it must be known to be later: by two numbers, by `--after`, or because its records carry on from all of the other's. A file with no `--part` is the first.
- Every ledger is read and judged before the first write.

## The options

| Option | Verdict |
|---|---|
| Only numbers, and one hash of the whole file | The simplest, and the first design. It refuses `--part february`, which the manual showed, even for files of records alone, whose times already give the order. It also refuses a longer file, and so cannot finish the import in the fixture of format 5 |
| Sort names naturally, so that `xaa` and `part2` work | A guess again: `april` sorts before `march`, so a late March would be let in over April |
| A number comes after every name | Release 0.3 stored only a hash of `--part 3`, so a late part 2 would win across the upgrade |
| A switch that says "this is the latest" | It stays in a script, and is still there when a part that had failed is run after the next |
| **Numbers, names where the order is shown or does not matter, and `--after NAME`** | Chosen. `--after` names what it follows, so it is void once another part is the last |

Joined files are no longer taken once a further part is in. Finishing February from January and February joined left no trace of February's own name, which is how it had come to be imported twice.

## What attacking it changed

- **Refusing while writing was a trap.** A file that one room refused had already filled the new rooms, under the wrong part. Adding the `--part` that the message asked for then doubled those, or was refused there. So all ledgers are read first, and a refusal changes nothing.
- **A number does not rule out an overlap.** Exports of two months often both hold the record at midnight. The ledger keeps the hash of one line, the last, and refuses a part that has it again at that time. A part that repeats only earlier lines of that same millisecond, in every one of its logs, is taken at its word.
- **A part that was cut short must be able to end.** If its bad last line is taken out, nothing is left to write, and it would have held up the next part for good. It then writes the ledger alone.
- **Release 0.3 let parts in late.** So its last run need not be the latest, and a new part must follow all of them. So must a run that is being finished, or the rest of a late part would go over the keys that had stopped it.
- **Release 0.2's keys have no name.** They count as a file's own only if they are exactly its keys, and the file has no `--part` or is named in the ledger of one of its logs. My first rule let a file go on from them, and a rerun of a longer, earlier part would then have put its other keys again.

These were found by reasoning, before the code was written. The model is the command's own code over a store in memory, in `import/tests/`. In 1,200 histories five parts go in in order, while they are cut short, joined, edited, killed and raced.
In 3,000 more they come in any order. Each log and each partition's keys must hold the parts in order, and of each part its start, and a run that succeeds must have all its lines in. Both held at the first run, and the second catches the planted `import-lets-a-part-in-late`.

## Wrong guesses that a later test found

I had guessed that following the last part meant following them all, and that times or any `--after` could stand in for what releases 0.2 and 0.3 never noted. The model missed both, since each history names its parts in one way and has no old ledger. On real processes, with exit status 0:

- Part 2 went over part 3's key when a named part had come between them. Each part now carries the highest number and the latest time of all before it.
- It did the same by its later times when release 0.3 had imported part 3, whose name is only a hash, and by `--after 1` when release 0.2 had imported all three.
- Part 2 went in behind a part 1 that release 0.3 had left unfinished, which then could never end.

The old ledgers cannot tell those cases from good ones, so a new part is refused there until the user says `--after earlier-releases`. That is the switch that the table rejects, but it speaks only of imports that are past. Hashing nearby numbers to recognise the old names was considered and not built: it misses dates used as numbers, and shows nothing of whether a part ended.
The cost is that a script which adds parts across the upgrade stops until it has the option.

## What it costs

| | Before | After |
|---|---|---|
| Stored for each imported key | 34 bytes | Nothing |
| Stored for each part of a log | About 130 bytes, in pages | About 250, in a key of its own |
| Reads before a first import's writes | None | One for each log and each partition's keys. Its cost in time was not measured |
| Passes over the file | Two | Two, or three if a part has been made longer |
| Lines of code, without tests and the reading of lines | 1,064 | 869, and 160 that only read the ledgers of 0.2 and 0.3 |

I had expected to delete about 500 lines. Keeping names, longer files and old ledgers took most of that back. What has gone is every decision that rested on single lines or on a key's present value.

**What is still the user's to get right.** A partition knows only its own parts. If part 2 fails before it reaches a room, and part 3 is run all the same, part 2 is refused there for good, and that room must be dropped and imported again. A register of parts for the whole cluster would catch that, but would need rights to a partition that is not the user's.
