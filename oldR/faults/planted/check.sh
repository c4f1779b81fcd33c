#!/usr/bin/env bash
# Fails if a planted bug no longer applies to the tree, or does not say what catches it, or that test is gone.
set -euo pipefail
cd "$(dirname "$0")/../.."

tests=$(grep -rhoE --include='*.rs' --include='*.go' --include='*.py' '(fn|func|def) \w+' crates clients)

# Without its context a line could land anywhere, and be no bug there.
status=0
for file in faults/planted/*.patch; do
    if ! patch --dry-run --quiet --force --fuzz=0 -p1 <"$file" >/dev/null; then
        echo "$file no longer applies. Plant the same bug in the code as it is now."
        status=1
    elif grep -qE '^@@ -[0-9]+,0 ' "$file"; then
        echo "$file adds a line with no context."
        status=1
    elif ! grep -qE '^Caught (as|by): .' "$file"; then
        echo "$file does not say what catches it."
        status=1
    elif test=$(sed -n 's/^Caught by: .*[ :]//p' "$file") && [[ -n $test ]] && ! grep -qF "$test" <<<"$tests"; then
        echo "$file names a test that is gone."
        status=1
    fi
done
exit $status
