#!/usr/bin/env bash
# Builds the package in target/node/package, with the addon for this machine. `make test-node` runs it.
# It works on a copy, since Node looks for packages only above a script.
set -euo pipefail
cd "$(dirname "$0")/../.."
package=target/node/package

cargo build --release --locked --manifest-path clients/bindings/Cargo.toml --target-dir target/bindings
mkdir -p "$package/dist"
rsync --archive --delete --exclude /dist clients/node/ clients/durations.json LICENSE "$package"
target/node/node_modules/.bin/tsc --project "$package"
[[ $(uname) == Darwin ]] && suffix=dylib || suffix=so
# A new file, since a running program may have the old one mapped.
install "target/bindings/release/libflotilla_node_binding.$suffix" "$package/dist/$(node -p 'process.platform + "-" + process.arch').node"
