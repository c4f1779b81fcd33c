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
