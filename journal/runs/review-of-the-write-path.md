# A review of the write path, of copies, and of changed tests

The reviewer wrote none of the code. The subjects were one encoding for each multi-append, calls that are parsed once, replies that are written in place,
snapshots that go straight to segments, and restores beside the log.

## Defects

Reading found no lost write, stale read, double effect or skipped check of access.

- **Two sound chunks that overlap failed the checkpoint** of a replica that was being restored, which stops its node. The buffer had absorbed them before. The second is now refused.
- **The list of each role's methods lacked `Top`,** so its test failed.

## Planted bugs

65 bugs were built into one binary for each subject, behind an environment variable. Each ran against the tests nearest to it, not against all, so some other test may catch
one that is counted here as a survivor. 24 survived, and 20 of those now fail a test.

| Survivor that is left | Why |
|---|---|
| A restore answers before a majority has applied the finish | It matters only if an earlier snapshot then replaces a replica. The simulator has no restores, and real nodes cannot be timed so finely |
| A loaded chunk does not mark its replica as changed | The next step in the log does |
| A unary call's body outlasts its caller's rights | The check of the partition refuses it too |
| Each write of a firing works out its own stamp | It only costs time |

## Changed tests

- **A new condition can empty an old assertion.** The fast path came to demand that a leader has recorded its log. A test that expected the ordinary path
  for another reason then passed with that reason taken out.
- **An old path that is kept for replay keeps its tests green.** Those of restores still logged whole chunks, which no restore does now. Heads could lose removed rules unnoticed.
- **Two fault tests had been loosened after they failed.** A seed was given a mark that excused 8 s, and a slow node was allowed to go on leading.
  Both pass in their first form again, and have it back. The seed does so only because timings have moved: `crawling-candidate` is not fixed.
- A chunk that a snapshot refuses no longer has to leave its shard unchanged, since the snapshot is abandoned whole. That has a test of its own.
