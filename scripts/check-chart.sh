#!/usr/bin/env bash
# Lints the Helm chart, and checks what it renders.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH=$PWD/target/helm/bin:$PATH

# Fails unless so many lines match the pattern, with the flags that follow.
expect() {
  local wanted=$1 pattern=$2 rendered found
  rendered=$(helm template flotilla deploy/helm "${@:3}")
  found=$(grep --count --extended-regexp -- "$pattern" <<<"$rendered" || true)
  ((found == wanted)) || { echo "With '${*:3}', $found lines match '$pattern', and not $wanted." >&2 && exit 1; }
}

helm lint --strict --quiet deploy/helm
release=$(sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
grep --quiet --line-regexp "appVersion: $release" deploy/helm/Chart.yaml || { echo "The chart is not of $release." >&2 && exit 1; }
expect 3 '^kind: StatefulSet$'
expect 3 '--rack=[abc]$'
expect 3 '--join=flotilla-a-0[^,]*,flotilla-b-0[^,]*,flotilla-c-0[^,]*$'
expect 0 'disk_never_restored'
expect 1 '^    disk_never_restored = true$' --set diskNeverRestored=true
expect 1 'nodeSelector: .*zone":"north"' --set-json 'zones=[{"name":"a","zone":"north","replicas":3}]'

# One zone without a name has the pods' names, and so the nodes' identities, of a plain StatefulSet.
unnamed=(--set-json 'zones=[{"name":"","replicas":3}]')
expect 4 '^  name: flotilla$' "${unnamed[@]}"
expect 1 '--join=flotilla-0\.flotilla\.[^,]*,flotilla-1[^,]*,flotilla-2[^,]*$' "${unnamed[@]}"
expect 0 '--rack|flotilla/zone' "${unnamed[@]}"

for misspelt in diskNeverRestore=true diskNeverRestored=no 'zones[0].name=North'; do
  ! helm template flotilla deploy/helm --set "$misspelt" >/dev/null 2>&1 || { echo "The chart takes $misspelt." >&2 && exit 1; }
done
