#!/bin/bash
# cases.sh FLOTILLA "ENV.. TIMEOUT"...   side by side
f=$1; shift; n=$#; w=$((32/n)); i=0
for c in "$@"; do
  b=$f; [[ $c == *OLD* ]] && b=$PWD/../start/target/release/flotilla
  ( [[ $c == *OLD* ]] && here=$PWD && cd ../start; env ${c% *} NODE_CPU=$((i*w)) CLIENT_CPUS=$((i*w+2))-$((i*w+w-1)) bash $([[ $c == A=* ]] && echo ../shared/reviews/check || echo storm)/retry-storm.sh $b ${c##* } >/tmp/case$i.log 2>&1 ) &
  i=$((i+1))
done; wait; i=0
for c in "$@"; do
  awk -v c="$c" '/^capacity/{cap=$2} /^offered|^patient/{for(k=1;k<=NF;k++){if($k=="acknowledged")a=a" "($(k+1)+0); if($k=="attempts")t=t" "int(($(k+1)+0)/1000); if($k=="unknown)")u=u" "$(k-1); if($k=="lateness")l=l" "$(k+1)}} /shards ack/{e=$1" silent, gap "$(NF-1)} /node 1/{w=w" "$4} /patient caller/{p=$NF} END{gsub(/ms|,/,"",l); print c": cap "cap" ack"a" late"l" | "e}' /tmp/case$i.log; i=$((i+1))
done
