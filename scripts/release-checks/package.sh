#!/usr/bin/env bash
# On a fresh Debian: installs the package, follows deploy/README.md, installs it again, and purges it.
set -euxo pipefail
cd /checks
dpkg --install ./*.deb
flotilla cert ca
flotilla cert token ops --role admin >ops.token
flotilla cert node --host 127.0.0.1 --out db1
cp -r db1 /etc/flotilla/certs && chown -R flotilla /etc/flotilla/certs
printf '%s\n' ADDRESS=127.0.0.1 JOIN=127.0.0.1:7400 >/etc/flotilla/node.env
systemctl enable --now flotilla

export FLOTILLA_TLS_CA=certs/ca.crt FLOTILLA_TOKEN_FILE=ops.token
flotilla init --shards 64 --timeout 1m
./main-job.sh /usr
flotilla put lobby topic Boats

process=$(systemctl show --property MainPID flotilla)
dpkg --install ./*.deb
[[ $(systemctl show --property MainPID flotilla) == "$process" ]]
systemctl restart flotilla
[[ $(flotilla get lobby topic --timeout 1m) == Boats ]]

dpkg --purge flotilla
[[ $(systemctl is-active flotilla) == inactive && -e /var/lib/flotilla/identity ]]
touch passed
