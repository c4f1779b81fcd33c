#!/usr/bin/env bash
# Builds the jar in target/jvm, with the native library for this machine, and compiles its tests. `make test-jvm` runs it.
set -euo pipefail
cd "$(dirname "$0")/../.."

cargo build --release --locked --manifest-path clients/bindings/Cargo.toml --target-dir target/bindings
[[ $(uname) == Darwin ]] && suffix=dylib || suffix=so
# As the class flotilla.Native names it.
platform=$(java -XshowSettings:properties -version 2>&1 |
  awk -F ' = ' '/ os.name /{ name = $2 } / os.arch /{ arch = $2 } END { gsub(/ /, "", name); print tolower(name "-" arch) }')
mkdir -p target/jvm/resources/{flotilla/native,META-INF}
cp "target/bindings/release/libflotilla_jvm_binding.$suffix" "target/jvm/resources/flotilla/native/$platform"
cp LICENSE target/jvm/resources/META-INF
cd clients/jvm && mvn --batch-mode -DskipTests package
