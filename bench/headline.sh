#!/usr/bin/env bash
# Usage: bench/headline.sh prepare|run|run-old
# The figures of docs/performance.md, after `make build`. It needs 32 cores and 125 GB of memory.
# The caches grow in the first pass: leave well over 35 GB of disk free after `prepare`.
# `prepare` makes the data and loads the clusters. `run` makes one pass on a new seed, two benchmarks at a time.
# `run-old` times OLD_BINARY, which must be set for `prepare` too. Whole outputs are kept in $CLUSTERS/logs.
set -u
cd "$(dirname "$0")/.." || exit
: "${DATA:=/dev/shm/varve-headline}" "${CLUSTERS:=$PWD/.deps/headline}" "${SEED:=$RANDOM}"
: "${SALES:=200000000}" "${CUSTOMERS:=20000000}" "${ROWS:=50000000}" "${TPCH_SCALE:=10}"
: "${LOOP_S:=10}" "${OPEN_S:=30}" "${PASS_S:=465}" "${OLD_PASS_S:=115}"
: "${FIRST_CORES:=0-15}" "${SECOND_CORES:=16-31}"
export VARVE_BINARY=${VARVE_BINARY:-$PWD/build/bin/varve}
logs=$CLUSTERS/logs/$1-$SEED
mkdir -p "$DATA" "$logs"
deadline_s=1200

# Usage: bench NAME MOST_SECONDS FOLDER MODULE ARGUMENTS...
bench() {
  local name=$1 left=$((deadline_s - SECONDS)) most=$2 folder=$3 began=$SECONDS
  shift 3
  ((left > 15)) || { echo "No time was left" >"$logs/$name"; return; }
  timeout --signal INT --kill-after 5 $((left < most ? left : most)) \
    .deps/bench/bin/python -m "$@" --dir "$folder" >"$logs/$name" 2>&1
  echo "Exit $? after $((SECONDS - began)) s" >>"$logs/$name"
  for cluster in "$folder" "$folder/cluster"; do "$VARVE_BINARY" down --dir "$cluster" &>/dev/null; done
}

loops=(--data "$DATA" --seed "$SEED" --seconds "$LOOP_S" --rounds 1)
wide=(bench.unclustered "${loops[@]}" --rows "$SALES" --customers "$CUSTOMERS")
# Three benchmarks share this cluster, so each names its memory.
one() { bench "$1" "$2" "$CLUSTERS/one" "${wide[@]}" --cache-size 20GB --worker-memory 60GB --coordinator-memory 15GB "${@:3}"; }
eight() { bench "$1" "$2" "$CLUSTERS/$1" "${wide[@]}" --workers 8 --cache-size 3GB "${@:3}"; }
schema() { bench "$1" "$2" "$CLUSTERS/$1" "bench.schemas.$1" "${loops[@]}" --rows "$ROWS" "${@:3}"; }
tpch() { bench "$1" "$2" "$DATA/tpch" bench.tpc --suite "tpch-$TPCH_SCALE" --peers native "${@:3}"; }
fixed() { bench fixed "$1" "$CLUSTERS/fixed" bench.unclustered.fixed_cost --data "$DATA" --coordinators 1 --seconds 3 --sample 500; }
analysts() { bench analysts "$1" "$CLUSTERS/analysts" bench.analysts --data "$DATA" --rows "$ROWS" --seed "$SEED" --runs alone; }

# Usage: reuse TIMES, the rate of DuckDB's best loop so far in this pass.
reuse() {
  local rate
  rate=$(cat "$logs"/{one,eight} | awk -F': ' -v times="$1" '
    /^Closed.*DuckDB/ && $2 + 0 > best { best = $2 + 0 } END { print int(best * times) + 1 }')
  one "reuse$1" 170 --runs reuse --seconds 4 --open-seconds "$OPEN_S" --sample 500 --rates "$rate"
}

prepare() {
  tools/conda-env.sh "$PWD/.deps/bench" bench/environment.txt || exit
  tools/conda-env.sh "$PWD/.deps/tpc" tools/tpc-environment.txt
  {
    .deps/tpc/bin/python tools/tpc_data.py .deps/tpc-data tpch "$TPCH_SCALE"
    tpch tpch 400 --workers 1 --worker-threads 12 --repeats 0 --queries 6
  } &
  { schema parcels 400 --cores 32 --runs; fixed 100; } &
  { schema plays 400 --cores 32 --runs; analysts 200; } &
  one one 600 --cores 32 --runs
  eight eight 400 --cores 32 --runs &
  [ -z "${OLD_BINARY:-}" ] || VARVE_BINARY=$OLD_BINARY eight old 400 --cores 32 --runs
  wait
  sync
  tail -n 2 "$logs"/*
  df -h "$DATA" "$CLUSTERS"
}

first_half() {
  one one 290 --runs capacity alone --sample 300
  reuse 20
  one capped 130 --runs capacity --sample 150 --worker-memory 4GB --coordinator-memory 900MB
  reuse 30
}

second_half() {
  eight eight 140 --runs capacity --sample 150
  schema plays 170 --sample 300
  schema parcels 170 --sample 300
  tpch tpch1 80 --workers 1 --worker-threads 12 --repeats 1
  tpch tpch8 80 --workers 8 --worker-threads 2 --repeats 1
  fixed 40
  analysts 100
}

on_cores() { taskset --cpu-list --pid "$1" $BASHPID >/dev/null; "${@:2}"; }

# A loop is: D for DuckDB or V for Varve, queries/s, median and p99 in ms, failures, peak GB, MB read from the store.
# A shape is its name, Varve's CPU and DuckDB's. A sum is Varve's time and DuckDB's.
summarize() {
  echo "seed $SEED, $SECONDS s, $(df -BG --output=avail "$CLUSTERS" | tail -1) free"
  for log in "$logs"/*; do
    awk -v name="${log##*/}" '
      function say(text) { line = line " " text }
      function figure(pattern) { match($0, pattern); text = substr($0, RSTART, RLENGTH); sub(/^[a-z][a-z0-9 ]* /, "", text); sub(/ .*/, "", text); return text }
      function rank(label, ours, theirs) { ratio[label " " ours "/" theirs] = theirs / (ours + 0.001) }
      function worst(count) {
        for (; count > 0; count--) {
          least = ""
          for (key in ratio) if (least == "" || ratio[key] < ratio[least]) least = key
          say(least)
          delete ratio[least]
        }
        delete ratio
      }
      /^Open loop/ { say("at " $4) }
      /^(Closed|Open) loop/ {
        say((/DuckDB/ ? "D " : "V ") figure("[0-9.]+ queries") " " figure("median [0-9.inf]+") " " figure("p99 [0-9inf]+") " f" figure("[0-9]+ failed"))
      }
      /peak memory/ { say($3 " " int($7) (name ~ /reuse/ ? " late " $(NF - 1) : "") ";") }
      /^\|/ { gsub(/[`,]/, ""); split($0, cell, / *\| */) }
      /^\| Sum/ { say("sum " cell[3] "/" cell[4]); worst(name ~ /tpch/ ? 2 : 3); next }
      /^\| All/ { say("all " cell[4] "/" cell[6]); next }
      /^\| [a-z0-9]/ { name ~ /tpch|analysts/ ? rank(substr(cell[2], 1, 13), cell[3], cell[4]) : rank(cell[2], cell[4], cell[6]) }
      /geometric mean/ { say("mean " $7); worst(name == "one" ? 14 : 4) }
      /^Coordinators/ { say($5 "/s f" $7 " " $15 " " $17) }
      /^Exit/ { say($2 ? "EXIT " $2 " " substr(last, 1, 70) : $4 "s") }
      /^No time/ { say("skipped") }
      { last = $0 }
      END { print name ":" line }' "$log"
  done
}

case $1 in
prepare) prepare ;;
run)
  deadline_s=$PASS_S
  on_cores "$FIRST_CORES" first_half &
  on_cores "$SECOND_CORES" second_half &
  wait
  summarize
  ;;
run-old)
  deadline_s=$OLD_PASS_S
  VARVE_BINARY=$OLD_BINARY on_cores "$SECOND_CORES" eight old "$OLD_PASS_S" --runs capacity --sample 50 &
  wait
  summarize
  ;;
esac
