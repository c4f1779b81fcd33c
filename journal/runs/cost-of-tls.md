# What TLS costs

TLS for clients and between nodes added 2-11% to the nodes' CPU, and made no clear difference to latency. These are three
pairs of runs of `chat` at 100,000 writes/s on 40,000 shards, 8 s each, on three nodes of four cores. They predate [later fixes](cost-of-the-fixes.md).

| | CPU µs per write | Write p50, ms | Write p99, ms |
|---|---|---|---|
| Plaintext | 46.2, 51.1, 52.1 | 7.36, 8.57, 8.83 | 18.30, 19.84, 21.38 |
| Secured | 51.2, 53.2, 53.3 | 8.45, 8.96, 8.77 | 17.15, 21.38, 22.02 |

This runs `chat` at one rate on three nodes, in plaintext and then secured, and prints the latency and the nodes' CPU
for each write. Put `--find-rate` in place of `--rate` to compare the highest rates that hold.

```sh
for secure in "" --secure; do (
  dir=$(mktemp -d ./tls-cost.XXXX)
  flotilla local --dir $dir --shards 40000 --cpus 0-11 $secure & nodes=$!
  until [ -f $dir/cluster.json ]; do sleep 0.2; done; sleep 3
  [ -z "$secure" ] || . $dir/admin.env
  taskset -c 12-19 flotilla bench --workload chat --rate 100000 --warmup 2s --duration 8s \
    --probe-interval 20s --cluster $dir/cluster.json
  kill $nodes; wait $nodes; rm -r $dir
) done
```
