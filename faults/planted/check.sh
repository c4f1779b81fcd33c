#!/usr/bin/env bash
# Fails if a planted bug no longer applies to the tree, or does not say what catches it.
set -euo pipefail
cd "$(dirname "$0")/../.."

# Without its context a line could land anywhere, and be no bug there.
status=0
for file in faults/planted/*.patch; do
    if ! patch --dry-run --quiet --force --fuzz=0 -p1 <"$file" >/dev/null; then
        echo "$file no longer applies. Plant the same bug in the code as it is now."
        status=1
    elif ! grep -qE '^Caught (as|by): .' "$file"; then
        echo "$file does not say what catches it."
        status=1
    fi
done
exit $status
