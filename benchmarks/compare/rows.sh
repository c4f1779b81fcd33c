#!/usr/bin/env bash
# Minutes 25 to 33 of an hour of chat-steady, with 3% of its rooms, rows and time.
B=$PWD/target/release/flotilla C=$PWD/benchmarks/compare R=$(mktemp)
export K_ROWS=27
python3 $C/side_by_side.py --lanes 3 --rounds 1 --rate 110000 --shards 4000 --warmup 45 --duration 15 \
  --workload $C/rows-workload.toml --config $C/rows-config.toml --results $R \
  --variant "old: K_OLD=1 K_REST=0 $B" --variant "rows: K_REST=0 $B" --variant "rest: $B"
python3 -c "
import json
for r in map(json.loads, open('$R')): print(r['variant'], {k[:-10]: round(v, 2) for k, v in r['figures'].items() if 'thread' in k})"
