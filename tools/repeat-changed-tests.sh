#!/usr/bin/env bash
# Repeats the tests that were added or changed since a commit, on few processors, with and without the race detector.
# A change to a file's helpers counts for all of that file's tests.
# Usage: tools/repeat-changed-tests.sh COMMIT [RUNS [PROCESSORS]]
# Each package gets PROCESSORS of its own, so a large machine takes several packages at once. With 0 runs it only lists the tests.
set -euo pipefail
cd "$(dirname "$0")/.."
since=${1:?give the commit to compare with} runs=${2:-3} processors=${3:-2}
work=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$work"' EXIT
overlay=$(tools/race-overlay.sh "$work")

changed_tests() {
  git diff --no-renames --unified=100000 "$since" -- "$1" | awk '
    /^[ +]func / { name = $2; sub(/\(.*/, "", name); if (name ~ /^(Test|Fuzz)/ && name != "TestMain") tests[name]; else name = "helper" }
    /^[-+]/ && name != "" { changed[name] }
    /^[ +](func .*)?}$/ { name = "" }
    END { for (name in tests) if (name in changed || "helper" in changed) print name }'
}

declare -A patterns=()
while read -r file; do
  if grep -q '^//go:build.*knownbugs' "$file"; then continue; fi
  for name in $(changed_tests "$file"); do patterns[$(dirname "$file")]+="|$name"; done
done < <(git diff --no-renames --name-only --diff-filter=d "$since" -- '*_test.go')

# repeat takes each job that no other set of processors has taken.
repeat() {
  local package race job flags
  for race in true false; do
    flags=()
    if $race; then flags=(-race -overlay "$overlay"); fi
    for package in "${!patterns[@]}"; do
      job=$work/${package//\//-}-race=$race
      mkdir "$job.taken" 2>/dev/null || continue
      TMPDIR=$work taskset -c "$1" go -C "$package" test -tags slow "${flags[@]}" -count "$runs" -timeout 60m \
        -run "^(${patterns[$package]#|})\$" . >"$job.log" 2>&1 || touch "$work/failed"
      flock "$work" sed "\$s/\$/ (race=$race)/" "$job.log"
    done
  done
}

for package in "${!patterns[@]}"; do echo "$package:${patterns[$package]//|/ }"; done
((runs > 0 && ${#patterns[@]} > 0)) || exit 0
mapfile -t sets < <(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , '\n' |
  while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done | xargs -n "$processors" | tr ' ' ,)
for set in "${sets[@]}"; do repeat "$set" & done
wait
if [[ -e $work/failed ]]; then
  awk -f .ci/failures.awk "$work"/*.log
  exit 1
fi
