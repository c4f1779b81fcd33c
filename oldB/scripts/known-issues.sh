#!/usr/bin/env bash
# Fails unless the ids in docs/known-issues are just those that tests are marked with.
set -euo pipefail
cd "$(dirname "$0")/.."
export LC_ALL=C

# An entry is a heading, or a table's row, that begins with its id.
listed=$(sed -nE 's/^## ([a-z0-9-]+)$/\1/p; s/^\| \[?`([a-z0-9-]+)`.*/\1/p' docs/known-issues/*.md | sort)
marked=$(grep -rhozE --include='*.rs' --include=Makefile --include=runs.txt \
  '(known_issue\(|-known-issue )\s*"[^"]+"' Makefile crates faults |
  tr -d '\n' | tr '\0' '\n' | cut -d'"' -f2 | grep -vxE 'ID|an-example' | sort -u || true)

differences=$(comm -3 <(echo "$listed") <(echo "$marked") |
  sed -e '/^\s*$/d' -e "s/^\t/Not in docs\/known-issues: /;t" -e 's/^/No test is marked with it, or it is listed twice: /')
[[ -z $differences ]] || { echo "$differences" >&2; exit 1; }
