#!/usr/bin/env bash
# Checks the manual and completions under the prefix $1, and runs the chat load against FLOTILLA_ADDR.
set -euo pipefail
[[ $(command -v flotilla) == "$1/bin/flotilla" ]]
[[ $(MANPATH=$1/share/man man flotilla-append) == *PARTITION* ]]
source "$1/share/bash-completion/completions/flotilla"
COMP_WORDS=(flotilla upg) COMP_CWORD=1
_flotilla flotilla upg flotilla
[[ ${COMPREPLY[*]} == upgrade ]]
flotilla bench --workload chat --rate 2000 --duration 5s --json |
  jq --compact-output --exit-status '{writes_per_s, errors, wrong_answers, records_missed}
    | select(.writes_per_s > 0 and .errors == 0 and .wrong_answers == 0 and .records_missed == 0)'
