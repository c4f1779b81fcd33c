# Five known issues are limits, and the manual now says so

## The problem

Release 0.3.0 listed 28 issues under losses and wrong answers. Five of them lose nothing and give no answer that a linearizable store could not give.
They were listed because a sentence of the manual promised more than any node can know. Each had a test that asserted that sentence and was marked as failing, so nothing checked what the system does guarantee there: a marked test passes however badly it fails, as long as the message is the same.

## The decision

Correct the sentence, in the page where a user meets the feature, and turn each test into one of the bound that does hold.

| It was | Why no node can do better | The limit, and its page | What the test now requires |
|---|---|---|---|
| `brief-outages-age-records` | [A cut between two heartbeats leaves no trace](../bugs/noticing-an-outage-aged-records.md) | An outage of under 250 ms may count toward an age (api.md, editing.md) | Through outages of 100 ms, a record is still there just before its age in real time, and goes within 8 s of it |
| `ids-outlive-an-outage` | [An outage with a reboot looks like a jump of the clocks](../bugs/ids-outlive-an-outage.md) | An expired id may be taken for up to two hours, and runs at most once (api.md) | Retries after 1 s, 11 s and two hours run nothing again, and a second such id is refused after two hours |
| `single-crashes-delay-expiry` | [Followers cannot tell when a silent leader was lost](../bugs/single-crashes-delay-expiry.md) | A TTL gains up to 375 ms each time (editing.md) | On 20 seeds the key is never early, and is gone within that sum |
| `queued-rules-delay-expiry` | It could, with [a time for each rule](../bugs/queued-rules-delay-expiry.md) in the header, the cache, compaction and the feed. No age has a deadline | Records under rules wait for a queued list (api.md) | The record stays while the list is queued, and is gone as soon as it is taken |
| `purge-beside-a-copy` | [A copy must keep what it began with, or never end](../bugs/purge-waited-for-a-copy.md) | Bytes stay until such a copy ends (purging.md) | No purge is claimed while they stay, and they are gone within 5 s of its end |

| Option | Why not |
|---|---|
| Leave them as known issues | A reader who looks for real losses must first rule out five that are none, and the pages that users do read stay wrong |
| Delete the tests with the entries | The bounds would then be claims that nothing checks |
| Make the safe mistake the other way round | Each pair of runs allows one of two errors. Today's are all on the side of keeping data and running a write once |
