#!/usr/bin/env bash
# within.sh LIMIT COMMAND...    Ends the command, and all that it started, after LIMIT, such as 10m.
limit=$1
shift

# `timeout` has a process group of its own, which a Ctrl-C would not reach.
timeout --kill-after 30s "$limit" "$@" &
trap 'kill $!; wait; exit 130' INT TERM
wait $!
status=$?
((status != 124)) || echo "Not finished within $limit: $*" >&2
exit $status
