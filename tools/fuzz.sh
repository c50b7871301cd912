#!/usr/bin/env bash
# Usage: fuzz.sh BUILD SECONDS PROCESSES [TARGET...]
# Fuzzes the targets, by default all. Each one's growing corpus, log and findings are in BUILD/runs.
set -euo pipefail
export build=$1 seconds=$2
processes=$3
shift 3

run() {
  local out=$build/runs/$1
  mkdir -p "$out"
  if "$build/fuzz" --target="$1" "$out" -max_total_time="$seconds" -max_len=8192 -timeout=20 -rss_limit_mb=2560 \
    -artifact_prefix="$out." >"$out.log" 2>&1; then
    echo "$1: $(grep -a DONE "$out.log")"
  else
    echo "$1: FAILED, see $out.log"
    return 1
  fi
}
export -f run
# The libraries that it calls are built without the sanitizer's marks on containers.
export ASAN_OPTIONS=detect_container_overflow=0:allocator_may_return_null=1
if [ $# -gt 0 ]; then printf '%s\n' "$@"; else "$build/fuzz"; fi | xargs -P "$processes" -n 1 bash -c 'run "$0"'
