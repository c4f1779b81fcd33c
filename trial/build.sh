began=$SECONDS
mkdir -p /dev/shm/k
[ -z "$WITH_OLD" ] || (cd ../start && cargo build -q --release --locked -p flotilla) &
for i in 1 2 3 4 5 6 7 8; do python3 -c 'import time; a=b"x"*(7<<30); time.sleep(25)' & done
cargo build -q --release --locked -p flotilla || exit 1
wait
echo "built in $((SECONDS-began))" > /tmp/out
SECONDS_LEFT=$((${LIMIT:-440}-SECONDS+began)) PYTHONPATH=trial python3 -B trial/$1.py >> /tmp/out 2>&1
cd /tmp; split -C 1950 -d out page.
