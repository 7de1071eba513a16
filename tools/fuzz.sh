#!/usr/bin/env bash
# Fuzzes every target from its seeds, for a number of inputs (2000x) or a time (30s).
# A failing input is saved under the package's testdata/, where it becomes a seed.
set -euo pipefail
cd "$(dirname "$0")/.."
export length=${1:-2000x}

fuzz() {
  local output
  output=$(go test "./$(dirname "$1")" -run '^$' -fuzz "^$2\$" -fuzztime "$length" -parallel 2 2>&1) && return
  printf '%s\n' "$output"
  return 1
}
export -f fuzz

git grep -oP '^func \KFuzz\w+' -- '*_test.go' | tr : ' ' | xargs -L 1 -P $(($(nproc) / 2 + 1)) bash -c 'fuzz "$@"' fuzz
