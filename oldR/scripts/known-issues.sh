#!/usr/bin/env bash
# Fails unless the README's known issues are just those that tests are marked with.
set -euo pipefail
cd "$(dirname "$0")/.."
export LC_ALL=C

listed=$(sed -n '/^## Known issues/,/^## /s/^- \*\*\([^*]*\)\.\*\*.*/\1/p' README.md | sort)
marked=$(grep -rhozE --include='*.rs' --include='*.go' --include='*.py' --include=Makefile --include=runs.txt \
  '(known_issue\(|knownIssue\(t, |-known-issue )\s*"[^"]+"' Makefile clients crates examples faults |
  tr -d '\n' | tr '\0' '\n' | cut -d'"' -f2 | grep -vxE 'Title|An example' | sort -u || true)

differences=$(comm -3 <(echo "$listed") <(echo "$marked") |
  sed -e '/^\s*$/d' -e "s/^\t/Not among the README's known issues: /;t" -e 's/^/No test is marked with it, or it is listed twice: /')
[[ -z $differences ]] || { echo "$differences" >&2; exit 1; }
