n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/n; tail -c +$((n*1900+1)) /tmp/out | head -c 1900
