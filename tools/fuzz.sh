#!/usr/bin/env bash
# Fuzzes every target from its seeds, for a number of inputs (2000x) or a time (30s).
# A failing input is saved under the package's testdata/, where it becomes a seed.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
export work length=${1:-2000x}

fuzz() {
  local package output
  package=$(dirname "$1")
  output=$(cd "$package" && "$work/$package.test" -test.run '^$' -test.fuzz "^$2\$" -test.fuzztime "$length" \
    -test.parallel 2 -test.fuzzcachedir "$work/corpus/$package" 2>&1) && return
  printf '%s %s\n%s\n' "$package" "$2" "$output"
  return 1
}
export -f fuzz

# The first build goes alone, so that the others find most of their instrumented packages in the cache.
packages=$(git grep -l '^func Fuzz' -- '*_test.go' | xargs dirname | sort -u)
build() { xargs -P "$1" -I {} go test -c -vet=off -fuzz . -o "$work/{}.test" ./{}; }
head -n 1 <<<"$packages" | build 1
tail -n +2 <<<"$packages" | build 4
git grep -oP '^func \KFuzz\w+' -- '*_test.go' | tr : ' ' | xargs -L 1 -P $((($(nproc) + 1) / 2)) bash -c 'fuzz "$@"' fuzz
