# An import repeated records after a first line was edited

Its rule for a further file is superseded by [a rule that does not guess](import-guessed-at-a-further-file.md).

A partition's progress key was named after its first line. So a file in which that line had been changed, removed or preceded by another was a new import.
Only the server's rule that times never fall stood in its way, and that lets equal times through. `a@1 b@1 c@1`, mended to `x@1 b@1 c@1`, left six records and reported success.
A partition of one line was enough, and so was a log that had been dropped since. It was known and documented, but editing the file is just what a person does when told that a line is bad.

| Option | Verdict |
|---|---|
| One progress key for each partition, and a `--name` for every further file | It is the only design that needs no judgement of what "the same record" is. But `import january; import february` is the usual use, and would be refused until each had a name |
| Name the key after the file's path or its hash | A renamed or mended file would be a new import |
| A key for each record | Exact, but it doubles the writes and the data, and an edited record is still a new one |
| Compare with the log's last record | What was erased, trimmed or dropped would come back |
| The latest imported time for each partition | `messages.jsonl` and then `events.jsonl`, over the same months, would be refused |
| **A ledger for each log: what each file gave it, and up to what time** | Chosen |

Records are passed over only if they are, by count and hash, those that a file gave before. They are written only if they follow on from the last such file, or are all later than
everything that was imported into that log. An edit that leaves any imported record its time cannot satisfy either. A room with one log still costs one guard and one put for each batch.

Thinking it through found two more ways to repeat records, which the same ledger closes:

- Two files that were imported one by one, and then joined, passed for the first one made longer.
- Mending the time zone moves every record later, so a short log passed for another file. The ledger has a hash of each file's first eight texts, without their times.
  One text would not do, since many a month begins with "good morning".

A refusal needs a way out for the file that really is another, such as one that `split` cut between two records of the same second. A flag would switch the check off for every log, and stay
in the shell's history for the next edit. Joining the files needs no flag, and is checked like any longer file.

**What cannot be told apart.** A log whose records were all moved past its last imported time, and whose first texts were changed too, is another file by any evidence that there is. So is a line that was moved to a log of its own.

Keys have no times, and putting one twice repeats nothing. Only the last file's are remembered: with more, a value that was edited and then edited back would have been passed over.
