# An import took an edited file for the next one

Superseded in part by [parts that the user names](../decisions/import-parts.md).

[The ledger](import-repeated-an-edited-file.md) added a log's records if they were later than all that it had taken and began with other texts.
So `a@1 b@2 c@3`, mended to `x@3601 b@3602 c@3603`, left six records and reported success. That entry knew of the case, and said that no evidence tells it from a true continuation.
That is so, and it means that the import must not decide. Only the user knows.

| Option | Verdict |
|---|---|
| More evidence: a hash of every text, or of the gaps between times | A better guess, which a further edit defeats |
| Refuse, and have the user join the files | Exact, but every earlier file must be kept, and read again each time |
| A switch, `--continues` | It stays in the shell's history, and the rerun after an edit repeats the records |
| **`--part NAME`, with each name good once for a log** | Chosen. The same command, run again, finds its name in the ledger and is checked as if it had none |

The earlier entry turned a name down because `import january; import february` would be refused. It now is, with a message that says what to type.
That costs less than a history that holds its messages twice. Both guesses are gone, with the ledger's last time and its hash of eight texts,
and a file that `split` cut within one second no longer has to be joined to the one before.

A name is recorded even when its file begins with the last one and so needs none. Otherwise the name would still be new at the rerun.
