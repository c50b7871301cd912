#!/usr/bin/env bash
# Usage: test.sh JOBS
# Runs every check, in stages. A stage that fails stops no other, and what it printed last is repeated at the end.
set -uo pipefail
jobs=$1
logs=$(mktemp -d)
trap 'rm -r "$logs"' EXIT
trap 'exit 130' INT

# Runs `make ARGUMENT...`. It leaves a log only if it fails.
stage() {
  local start=$SECONDS outcome=FAILED log
  log=$logs/$(printf %05d $start)-$1.log
  echo "== make $*" >"$log"
  ${prefix:-} make --no-print-directory --keep-going "$@" </dev/null 2>&1 | tee -a "$log" && outcome=passed && rm "$log"
  printf '== %-6s in %4d s, from %4d s: make %s\n' $outcome $((SECONDS - start)) $start "$*" | tee -a "$logs/stages"
  [ $outcome = passed ]
}

# Shows only the line with its outcome, so that a stage beside it stays readable.
quiet_stage() { stage "$@" | tail -n 1; }

on_idle_cores() { prefix="chrt --idle 0" quiet_stage "$@"; }

finish() {
  echo "== All stages took $SECONDS s:"
  cat "$logs/stages"
  local status=0
  for log in $(find "$logs" -name '*.log' | sort); do
    status=1
    echo
    echo "$(head -n 1 "$log") FAILED. Its last lines:"
    tail -n +2 "$log" | tail -n 200
  done
  grep FAILED "$logs/stages"
  # Some runners keep only the end of the output, so each failed test and its first error come last.
  find "$logs" -name '*.log' -exec grep -hE '^(FAILED|ERROR) tests/|\((Failed|Timeout|SEGFAULT|Subprocess aborted)\)|: error: ' {} + |
    cut -c -1600 | tail -n 60
  exit $status
}

stage deps || finish
if [ "$jobs" -lt 8 ]; then
  stage lint
  stage unit
  stage python-tests
  # Two more builds would take a small machine over an hour.
  echo "Skipped with fewer than 8 jobs: make sanitize"
  finish
fi

# The stages of a pipeline run at once, and unlike those behind an &, all of them get a Ctrl-C.
exec 3>&1
quiet_stage build TARGET=all >&3 | quiet_stage tpc-data client-tools
quiet_stage unit >&3 | {
  on_idle_cores build-sanitize-address build-sanitize-thread
  on_idle_cores lint
}
# From here on clusters run, so nothing compiles. Even idle priority would not protect them: it takes from the other
# thread of a core, and a virtual machine's host knows nothing of it.
stage python-tests
# Clusters under a sanitizer do not wait, and each must do enough in its time, so nothing runs beside them.
stage sanitize-address
stage sanitize-thread
finish
