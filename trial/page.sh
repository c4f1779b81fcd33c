p=$(ls /tmp/page.* 2>/dev/null | head -1); [ -z "$p" ] || { cat $p; rm $p; }
