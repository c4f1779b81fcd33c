#!/bin/bash
# Usage: turn.sh build|run|print, from the candidate's checkout, with the start's beside it.
top=$(dirname $PWD); out=/tmp/out; mkdir -p $out
case $1 in
build)
  for s in start candidate; do (cd $top/$s; CARGO_PROFILE_RELEASE_DEBUG=false cargo build -q --release --locked --bin flotilla --example feed --example timing --example followers) & done
  (python3 -m venv /tmp/venv; /tmp/venv/bin/pip install -q ./clients/python) &
  (for x in feed followers timing; do go -C clients/go build -o /tmp/go-$x ./internal/$x; done; go -C $top/start/clients/go build -o /dev/null ./internal/timing) &
  python3 -c 'b=bytearray(b"1")*(30<<30)' &
  wait;;
run)
  ops() { (cd $top/$1; f=$out/$2-$1; c=$3; shift 3; FLOTILLA_BIN=$PWD/target/release/flotilla PYTHONPATH=clients/python timeout -s INT ${T:-80} taskset -c $((c+6))-$((c+9)) /tmp/venv/bin/python -u benchmarks/operations --cpus $c-$((c+5)) "$@" >$f 2>$f.err); }
  for r in 1 2 3; do for s in start candidate; do
    (cd $top/$s; e=target/release/examples/feed; echo -n "$s "; timeout 50 python3 benchmarks/changes/run.py behind $e "3*$e" "6*$e" /tmp/go-feed --rate 250000 --seconds 14 | sed 's#target/release/examples/##g; s/[" ]//g; s/\.0//g') >>$out/feed 2>&1
  done; done
  T=130 ops start wide 20 --shards 40000 --large 40000 &
  for r in 1 2 3; do ops start ops$r $((r%2*10)) --large 400000 & a=$!; ops candidate ops$r $((10-r%2*10)) --large 400000; wait $a; done
  for c in 0 10; do ops candidate wide$c $c --shards 40000 --large 40000 & done; wait
  python3 - <<'P' >$out/all
import glob,re,collections
print(open('/tmp/out/feed').read())
for pat,only in ('ops?-candidate',''),('ops?-start','import|partitions|python-large'),('wide*-candidate','partitions|sidebar'),('wide-start','partitions'):
  d=collections.defaultdict(lambda:collections.defaultdict(list)); print('#',pat)
  for f in sorted(glob.glob('/tmp/out/'+pat)):
    t=open(f).read()
    if '\nrust sidebar' not in t: print('CUT',open(f+'.err').read()[-150:])
    for l in t.splitlines():
      if l.startswith('import'):
        if 'ops' in pat: print(*re.findall(r'\d+',l),end='; ')
      else:
        for k,v in re.findall(r'(\S+)=([\d.]+)',l):
          if re.search(only,l.split()[0]+k): d[l.split()[0]][k].append(float(v))
  for t,ks in d.items(): print(t,*(f'{k}={min(v):.1f}-{max(v):.1f}' for k,v in ks.items()))
P
  split -C 1900 -d $out/all $out/part;;
print) f=$(ls $out/part* | head -1); [ -z "$f" ] || { cat $f; rm $f; };;
esac
