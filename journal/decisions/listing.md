# Listing partitions: many shards in a page

**The problem.** A page covered one shard, so a listing took a round trip for each, one after another. On 40,000 shards that was 20 to 31 s, however few the partitions.

| Option | Verdict |
|---|---|
| A catalogue of partitions | Every put and append would have to read, or to write twice. On paper |
| Each client asks many shards at once | The same logic three times, and nothing for a plain stub. On paper |
| A leader goes on through the shards that it leads | Neighbouring shards have different leaders, so the cursor would need a place for each shard. On paper |
| **The node that gets the unary call asks the next shards, as `ReadMany` does** | Chosen. The cursor is unchanged, and each client only sends this call off its stream |

Pages are joined in order, up to the first shard that fails, does not fit or has more. What was read beyond that is thrown away. So waves begin at four shards, grow to 256,
and never exceed what seems to fit. None begins after 100 ms or 4,096 shards, which bounds a page's work. A shard with no leader ends the page before it, and fails only the call that begins with it.

## Measured

`benchmarks/operations`, listing 1,000 partitions by prefix from three nodes of two cores, in ms. `fa2efa54` ran beside `0f45116e`, with three clusters on the disk.

| | 40,000 shards: before, once | After, twice | 64 shards and 87,000 partitions: before, three runs | After |
|---|---|---|---|---|
| Python | 29,276 | 596-605 | 1,005-1,145 | 217-303 |
| The command | 19,721 | 640-643 | 501-1,153 | 128-170 |
| Go | 20,012 | 542-565 | 182-200 | 46-60 |
| A plain stub | 31,155 | 550-605 | 218-238 | 53-65 |
| Rust | Time ran out | 533-564 | 328-353 | 80-83 |

The rows are in the order run, and the first come soonest after the import, so they do not compare the interfaces.

**What remains.** A listing still visits every partition, whatever its prefix. Where one shard fills a page, nothing is gained.
