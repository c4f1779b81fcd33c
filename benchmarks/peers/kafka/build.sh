#!/usr/bin/env bash
# Fetches Kafka's jars into target/compare/kafka/libs, and compiles the load generator into classes beside them.
set -euo pipefail
cd "$(dirname "$0")"
out=$(realpath -m ../../../target/compare/kafka)

if ! cmp -s pom.xml "$out/pom.xml"; then
  rm -rf "$out"
  mvn --quiet --batch-mode org.apache.maven.plugins:maven-dependency-plugin:3.6.1:copy-dependencies \
    -DoutputDirectory="$out/libs" >&2
  cp pom.xml "$out"
fi
jars=("$out"/libs/{kafka-clients,HdrHistogram}-*.jar)
javac -Xlint:all -Werror -proc:none --release 17 -cp "${jars[0]}:${jars[1]}" -d "$out/classes" ./*.java
