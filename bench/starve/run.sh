#!/usr/bin/env bash
# Runs a drill in which only the routers, or only the gates, are short of CPU: they share one core with busy loops.
# Example: bench/starve/run.sh gate 0-2 3 2 out
set -euo pipefail
if [ $# -ne 5 ]; then
  echo "usage: $0 router|gate DRILL_CORES STARVED_CORE BUSY_LOOPS OUT_DIR" >&2
  exit 2
fi
role=$1 cores=$2 starved=$3 loops=$4 out=$5

mkdir -p "$out"
taskset -c "$cores" "${EBBGATE:-ebbgate}" drill "$(dirname "$0")/surge.yaml" \
  --scale 0.04 --machines 8 --routers 8 --out "$out/drill" >"$out/drill.log" 2>&1 &
drill=$!
trap 'jobs -p | xargs -r kill; cat "$out/drill.log"' EXIT

until grep -q ' s  ' "$out/drill.log"; do # its first line of progress
  kill -0 "$drill"
  sleep 0.5
done
sleep 3
for pid in $(ps -o pid=,args= --ppid "$drill" | awk -v role="$role" '$3 == role {print $1}'); do
  taskset -apc "$starved" "$pid" >/dev/null
done
for _ in $(seq "$loops"); do
  taskset -c "$starved" sh -c 'while :; do :; done' &
done
wait "$drill"
