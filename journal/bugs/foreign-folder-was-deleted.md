# A replacement node deleted another program's folder

A node that was given a directory with `state/notes.txt` took `state/` for the engine of an earlier life that had lost its identity. It set the folder
aside, and deleted it a second later, once its shards were whole. A file named `identity`, `membership` or `stamp` would have been replaced too.

| Option | Verdict |
|---|---|
| Refuse any directory that holds an unknown name | A `.DS_Store` or an operator's note would stop a restart that works today |
| Move only our own files out of a folder | A new life relies on one rename for each folder, to be safe against a crash at any step |
| Refuse only when a folder is about to be moved or deleted | Chosen: at a first start, at a new life, and before `set-aside/` is cleared |

The cost is that a damaged node with a stray file in `wal/` or `state/` waits for an operator, where it used to refill itself. Files are told by their names,
and small files by their first four bytes unless a log or an engine lies beside them, since damage must still lead to a new life.

Tests: `foreign_files::` in the cluster tests.

A second look found three more names. Every start deleted a file named `seal`, which only formats 3 and 4 had, and it is now deleted only at the upgrade.
`recovery` and `identity.condemned` were missing from the small files.

## Drafts

A small file was written as `NAME.new` and then renamed, which overwrote an operator's own `membership.new`. Checking a draft's first bytes was tried, at a first start only, and was wrong
both ways: a running node still overwrote such a file, and a draft of ours that a power cut had garbled stopped the start. Contents cannot tell the two apart, so the name does:
drafts end in `.flotilla-draft`, and a file that ends in `.new` is never looked at. A random name would do too, but each crash would leave one behind for good.
