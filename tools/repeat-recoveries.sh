#!/bin/bash
# Runs each scenario that has stalled a cluster many times, with a new seed each time, and counts the recoveries.
# The power cut after a swap comes from 0 to 1,000 ms later. A failed run keeps its output and its nodes' logs.
# Usage: tools/repeat-recoveries.sh [RUNS [SIDE_BY_SIDE [FOLDER]]]
set -euo pipefail
cd "$(dirname "$0")/.."
runs=${1:-200} side_by_side=${2:-8} dir=${3:-$(mktemp -d)}
mkdir -p "$dir"
go build -tags lab -o "$dir/" ./cmd/tally ./cmd/tally-lab

run() { # SCENARIO SEED
  local at=$dir/$1-$2
  sed -e "s/\"seed\": [0-9]*/\"seed\": $2/" "scenarios/$1.json" >"$at.json"
  if [[ $1 == power-cut-after-swap ]]; then sed -i "s/\"1000ms\"/\"$((500 + ($2 - 1) * 1000 / runs))ms\"/" "$at.json"; fi
  if "$dir/tally-lab" run "$at.json" --dir "$dir" --logs "$at.logs" >"$at.txt" 2>&1; then
    rm -r "$at".*
    echo "$1 recovered"
  else
    echo "$1 FAILED"
    echo "see $at.txt" >&2
  fi
}
export -f run
export dir runs

for seed in $(seq "$runs"); do
  printf "%s $seed\n" retired-neighbour candidate-ahead power-cut-after-swap
done | xargs -P "$side_by_side" -L 1 bash -c 'run "$@"' run | sort | uniq -c | tee "$dir/totals"
! grep -q FAILED "$dir/totals"
