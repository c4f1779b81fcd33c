# A read from a time skipped records after all clocks fell behind

**Symptom.** Append under right clocks, set all clocks back, and append again. A read from the first record's own time gave nothing, until the log's next append under a right clock.
The documents allowed it, which was a wrong answer with a note beside it.

**Cause.** A page was an unbroken stretch of the log, so one record dated a year ahead would have caught every read from a time for a year. To prevent that, the search
doubted the dates of earlier eras, and judged them by the newest record's. But nothing in a log tells "was ahead, and is right now" from "was right, and is behind now".

| Option | Verdict |
|---|---|
| Dates never fall | A clock that was a year ahead spoils a year's records |
| Believe every date, and keep pages unbroken | Omits nothing, but after one record from the future, `--since 2h` gives up to a year of older ones |
| Add the doubted records to the old page | Omits nothing, but keeps the guess, and cannot be said in a sentence |
| **The page is the records dated then or later** | Chosen. The guess is deleted, and appends are untouched |

The scan stops at a record that is dated too early, and bisects past the rest of them, era by era. That ends any gap of erased records that it was measuring, or later readers would jump over live ones.

**What it costs.** A record dated in the future is in every read from a time until that date. Later pages go by position, so they can hold earlier dates: a surplus, which the command filters out.

**Tests.** `dates::a_read_since_a_time_gives_exactly_the_records_dated_then_or_later_whatever_the_clocks_did` failed first. It replaces a test that demanded that records from the future be skipped.
The reference model is now one filter.
