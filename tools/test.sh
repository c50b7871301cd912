#!/usr/bin/env bash
# Usage: test.sh JOBS
# Runs every check. Tests mostly wait, so a large machine compiles and lints meanwhile, on the cores that they leave idle.
set -euo pipefail
jobs=$1
held=$(mktemp -d)
trap 'find "$held" -type f -exec cat {} +; rm -r "$held"' EXIT

stage() {
  local start=$SECONDS
  ${prefix:-} make --no-print-directory "$@"
  echo "== make $*: $((SECONDS - start)) s"
}

# What passed keeps only its times, so that a failure beside it stays at the end of the output.
hold() {
  $1 >"$2" 2>&1
  grep "^== make" "$2" >"$2.end"
  mv "$2.end" "$2"
}

# The second one's output comes afterwards. Unlike &, a pipeline lets Ctrl-C reach both.
together() {
  local log
  log=$(mktemp -p "$held")
  hold "$2" "$log" | $1 </dev/null
  cat "$log"
  rm "$log"
}

tests() {
  stage unit
  stage integration
  stage clients
}

on_idle_cores() {
  prefix="chrt --idle 0" stage "$@" JOBS=$((jobs * 3 / 4))
}

compile_and_lint() {
  on_idle_cores build-sanitize-address build-sanitize-thread
  on_idle_cores lint
}

if [ "$jobs" -lt 8 ]; then
  stage lint
  tests
  # Two more builds would take a small machine over an hour.
  echo "Skipped with fewer than 8 jobs: make sanitize"
  exit
fi
stage deps
together "stage build TARGET=all" "stage tpc-data client-tools"
together tests compile_and_lint
# Clusters under a sanitizer do not wait, and each must do enough in its time, so nothing runs beside them. Even idle
# priority would not do: it takes from the other thread of a core, and a virtual machine's host knows nothing of it.
stage sanitize-address
stage sanitize-thread
