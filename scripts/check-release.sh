#!/usr/bin/env bash
# Installs each thing in target/dist outside the checkout, as its documents say, and runs the main job with it.
# The Debian package goes onto a fresh Debian, booted in a container, which needs root. `make check-release` runs it.
set -euo pipefail
checkout=$(realpath "$(dirname "$0")/..")
checks=$checkout/scripts/release-checks
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf --one-file-system "$work"' EXIT
cp "$checkout"/target/dist/* "$work"
cd "$work"
sha256sum --check SHA256SUMS

echo "== The archive"
mkdir prefix && tar --extract --file flotilla-*.tar.gz --directory prefix --strip-components 1
export PATH=$work/prefix/bin:$PATH FLOTILLA_ADDR=127.0.0.1:${CHECK_PORT:=7400}
flotilla --version
flotilla local --dir cluster --port "$CHECK_PORT" >local.log 2>&1 &
timeout 60 sh -c 'until [ -e cluster/cluster.json ]; do sleep 0.2; done' || { cat local.log; exit 1; }
"$checks/main-job.sh" "$work/prefix"

echo "== The wheel"
python3 -m venv venv
venv/bin/pip install --quiet --disable-pip-version-check ./*.whl
venv/bin/python -I "$checks/use_wheel.py"

echo "== The npm package"
mkdir node && cp "$checks/use_package.mjs" node
(cd node && npm install --prefix . --offline --no-audit --loglevel error ../flotilla-*.tgz && node use_package.mjs)

echo "== The Maven artifact"
mkdir jvm && cp "$checks"/{Chat.java,pom.xml} flotilla-client-*.{jar,pom} jvm
(
  cd jvm
  read -r _ release _ < <(flotilla --version)
  maven=(mvn --batch-mode --quiet "-Dmaven.repo.local=$work/maven" "-Dflotilla.version=$release")
  "${maven[@]}" install:install-file "-Dfile=flotilla-client-$release.jar" "-DpomFile=flotilla-client-$release.pom"
  rm flotilla-client-*
  "${maven[@]}" dependency:build-classpath -Dmdep.outputFile=classpath
  java --class-path "$(<classpath)" Chat.java
)

echo "== The Go client, from a git URL"
mkdir go && cp "$checks/chat.go" go
(
  cd go
  export GIT_CONFIG_GLOBAL=$work/gitconfig GOPRIVATE=flotilla.example
  git config --global "url.file://$checkout.insteadOf" https://flotilla.example/flotilla
  go mod init chat
  go get "flotilla.example/flotilla.git/clients/go@$(git -C "$checkout" rev-parse HEAD)"
  go run .
)

echo "== The Debian package"
mmdebstrap --quiet --variant=apt --include=systemd,jq,man-db "${DEBIAN_SUITE:-bookworm}" debian
cp -r "$checks" debian/checks && cp ./*.deb debian/checks
cp "$checks/check.service" debian/etc/systemd/system
systemd-nspawn --quiet --directory debian --private-network --register=no --keep-unit --console=pipe \
  /lib/systemd/systemd --unit=check.service </dev/null >boot.log 2>&1 || true
cat debian/checks/log || cat boot.log
[[ -e debian/checks/passed ]]
echo "Every part of the release works."
