#!/bin/bash
# own.sh FLOTILLA SLOT NAME WRITES FLAGS FIRST_RATE
f=$(realpath $1); c=$2; d=$(mktemp -d -p /dev/shm); trap 'kill $pids; rm -rf $d' EXIT; here=$PWD; cd $d; p=$((15000+c*10))
export CACHE_DIRECTORY=$d RUNTIME_DIRECTORY=$d; echo 'memory = "1 GiB"' >n.toml; a=127.0.0.1:$((p+1)),127.0.0.1:$((p+2)),127.0.0.1:$((p+3))
for n in 1 2 3; do taskset -c $c $f node --data-dir n$n --listen 127.0.0.1:$((p+n)) --http 127.0.0.1:$((p+n+3)) --join $a --config n.toml 2>n$n.log & pids="$pids $!"; done
$f init --addr $a --shards 96 --nodes 3 --timeout 30s >/dev/null 2>&1; sleep 3
python3 - "$f" "$a" "$c" "$3" "$4" "$5" "$6" "$here" <<'P'
import sys,json,subprocess,re
f,a,c,name,writes,flags,rate,here=sys.argv[1:]; c=int(c); rate=int(rate)
w=open(here+'/workloads/retry-storm.toml').read().replace('op = "append"',f'op = "{writes}"')
open('s.toml','w').write(w); open('p.toml','w').write(w[:w.index('[[phases]]')])
def run(x):
    r=subprocess.run(f'taskset -c {c+2}-{c+9} {f} bench --addr {a} --json --threads 8 {flags} {x}',shell=True,capture_output=True,text=True)
    try: return json.loads(r.stdout)
    except Exception: print(name,r.stderr[-150:]); sys.exit()
cap=0
for _ in range(6):
    got=run(f'--workload p.toml --rate {rate} --warmup 1s --duration 1s --timeout 1s')['writes_per_s']; cap=max(cap,got)
    if got<.85*rate: break
    rate=int(rate*1.5)
r=run(f'--workload s.toml --rate {int(cap)} --attempt-timeout 100ms --timeout 3s'); s=r['seconds']
m=lambda k,d=1:' '.join(str(int(sum(x[k] for x in s[i:i+5])/5/d)) for i in range(0,50,5))
print(f"{name} cap {cap:.0f} ack {m('useful_writes_per_s')} katt {m('attempts_per_s',1000)} sil {r['longest_silence_ms']:.0f} lag {r['generator_lag_ms']:.0f} wrong {r['wrong_answers']} p99@25,35 {s[25]['write_p99_ms']:.0f},{s[35]['write_p99_ms']:.0f}")
P
