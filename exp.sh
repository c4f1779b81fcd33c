B=$PWD/target/release/flotilla; O=${O:-$PWD/../start/target/release/flotilla}
U="25000 --unary --attempt-timeout 100ms --timeout 1s --threads 28 --duration 13s"
heat() { i=0; for v; do ( echo "## ${v%%|*}"; env PORT=$((11000+i*20)) ${v%%|*} taskset -c $((i*32/$#))-$(((i+1)*32/$#-1)) benchmarks/storms/run.sh $B ${v#*|} 2>&1 | sed -E "s/useful_writes_per_s/ok/; s/attempts_per_s/try/; s/'longest_silence_ms': ([0-9]+)[.0-9]*/sil \1/; s/'wrong_answers'/w/; s/'generator_cores': (...).*/g \1/" ) > /tmp/storm-lane$i & i=$((i+1)); done; wait; cat /tmp/storm-lane?; rm /tmp/storm-lane?; }
s() { l=$1 c=$2; shift 2; a=(); for v; do b=$B; [ $v = old: ] 2>/dev/null && b=$O; a+=(--variant "${v%%:*}: ${v#*:} $b"); done; echo "# $c" | cut -c1-60; rm -f /tmp/storm-res
timeout 150 python3 -B benchmarks/compare/side_by_side.py --lanes $l --rounds ${R:-1} --no-control --port 11200 --generator $B --results /tmp/storm-res --warmup 2 --duration 6 $c "${a[@]}" 2>&1 >/dev/null | tail -3 | cut -c1-200
python3 -c "
import json
for l in open('/tmp/storm-res'):
    r=json.loads(l); f=r['figures']
    print(r['variant'], *(f'{n} {f.get(k,0):.3g}' for n,k in dict(us='cpu_us',p50='write_p50_ms',p99='write_p99_ms',e='errors',fr='front_thread_us',lp='host_thread_us',log='log_thread_us',sy='syncs_per_s').items()))"; }
# port, node cores, client cores, env, arguments
closed() { d=$PWD/target/closed$1; env $4 taskset -c $2 $B local --dir $d --shards 96 --nodes 3 --port $1 $6 >/dev/null 2>&1 & p=$!; for _ in $(seq 100); do [ -e $d/cluster.json ] && break; sleep .2; done; sleep 1; echo "closed $4 $(taskset -c $3 /tmp/storm-closed 127.0.0.1:$1 $5)"; kill $p; wait $p; rm -rf $d; }
prep() { go -C clients/go build -o /tmp/storm-closed ./closed; mkdir -p /tmp/storm-go; for f in go sh; do sed 's#flotilla/clients/go#flotilla.example/flotilla.git/clients/go#g' ${SH:-..}/shared/reviews/check/retry-storm.$f > /tmp/storm-go/retry-storm.$f; done; }
large() { NODE_CPU=$2 CLIENT_CPUS=$3 bash /tmp/storm-go/retry-storm.sh $B $1 2>&1 | sed -nE 's/^capacity ([0-9]+).*gets (.*)/large \2 cap \1:/p; s/.*acknowledged +([0-9]+).s .*/\1/p; s/.*gap was/sil/p' | xargs; }
over() { { cat workloads/chat.toml; for p in 4:0.3 8:1 3:0.3 8:2 5:0.3; do printf '\n[[phases]]\nduration = "%ss"\nload = %s\n' ${p/:/ }; done; } > /tmp/storm-over$1.toml
f=$(python3 -B benchmarks/compare/versus.py $B --rounds 1 --workload /tmp/storm-over$1.toml --rate $3 --warmup 0 --duration 28 --cores $2 --port $1 --dir /dev/shm/storm-o$1 $4 2>&1 | sed -n 's/ *report: //p'); echo "over $3 $(jq -r '[.seconds[]|"\(.writes_per_s/1000|round)/\(.write_p99_ms|round)"]|join(" ")' $f) w $(jq .wrong_answers $f)"; rmdir /dev/shm/storm-o$1; }
