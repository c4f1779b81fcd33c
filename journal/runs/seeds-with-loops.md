# Six seeds that were left untraced

None lost a write or gave a wrong answer. In three the check was wrong, and three meet known issues.

| Seed | What happened | Verdict |
|---|---|---|
| 4000005010498, 4000009001887 | A node whose only running loop was stuck was vouched for, and died before any turn. A node saves a vouch as its next turn ends, so it started unproved again | The check took the vouch to be on disk at once. It now demands that the node is unproved if no turn has ended, and proved if one has |
| 46102312 | One turn refused an id, rightly, and removed the replica. The check then found no voters whose clocks could excuse that | The check now falls back on the voters from before the turn. The seed had stopped showing it, so a story does, among its 20 timings |
| 4000009002129 | The stuck loop is only what makes one replica absent. The next is damaged, and its WAL of 512 KiB begins at entry 88. The third was away for 7 s, and its log ends at 74 | `damage-beside-dead`. Entries 75 to 87 are nowhere in reach |
| 4000003001123 | One replica is cut off. The next is damaged, and its WAL of 256 KiB begins at 83. The third is log-only, with its state at 66 and a tail from 81 | The same. Entries 67 to 80 are nowhere in reach |
| 4000005010366 | The voter with the longest log has a link of 2 KiB/s for 150 shards, and the third has just restarted. The sound voter makes way at each of the slow one's requests for a pre-vote, which take seconds to cross. Links queue one frame, so many messages are dropped too | `crawling-candidate` |

No rule helps the third and fourth rows while the absent replica is away. For the last, the plain rule would be to pass over a candidate whose link is stalled, as one that ails is.
That was not built. It applies only once the better majority has been up for 2 s, which here is 3 s into the 5.

The three stalls run under marks in `stories/seeds.rs`, so each is still judged to its end.
