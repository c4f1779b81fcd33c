#!/usr/bin/env bash
# Fetches Cassandra's jars into target/compare/cassandra/libs.
set -euo pipefail
cd "$(dirname "$0")"
out=$(realpath -m ../../../target/compare/cassandra)

if ! cmp -s pom.xml "$out/pom.xml"; then
  rm -rf "$out"
  mvn --quiet --batch-mode org.apache.maven.plugins:maven-dependency-plugin:3.6.1:copy-dependencies \
    -DincludeScope=runtime -DoutputDirectory="$out/libs" >&2
  cp pom.xml "$out"
fi
