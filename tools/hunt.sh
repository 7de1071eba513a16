#!/usr/bin/env bash
# Looks for the failures that show once in many runs, until it is stopped.
# Usage: tools/hunt.sh CORES [FOLDER [BRANCH [ROUNDS]]]     for example: tools/hunt.sh 28-31
# A round runs each package that starts clusters, in random order, and then the checker, the simulator and the fuzzers on fresh seeds.
# Each job takes the branch's newest commit. FOLDER/results gets a line for each job, and a failed job keeps its output
# and its clusters' folders beside that file. An input that fails a fuzzer is added to this checkout's corpus, which go test replays.
set -euo pipefail
cd "$(dirname "$0")/.."
cores=${1:?give the cores to use, such as 28-31} folder=$(realpath -m "${2:-tally-hunt}") branch=${3:-HEAD} rounds=${4:-1000000}
checkout=$PWD
memory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$memory" "$folder/tree"' EXIT
mkdir -p "$folder"
git clone -q --shared --no-checkout "$(git rev-parse --path-format=absolute --git-common-dir)" "$folder/tree"

# job NAME COMMAND... runs a command in a copy of the branch, so that work in this checkout does not disturb it.
job() {
  local name=$1 commit verdict=passed began=$SECONDS
  shift
  commit=$(git rev-parse --short "$branch")
  git -C "$folder/tree" checkout -q --force --detach "$commit"
  local kept=$folder/running
  rm -rf "$kept" "${memory:?}"/*
  mkdir "$kept"
  TMPDIR=$memory TALLY_KEEP_FAILED=$kept env -C "$folder/tree" taskset -c "$cores" "$@" >"$kept/output" 2>&1 || verdict=FAILED
  if [[ $verdict == FAILED ]]; then
    mv "$kept" "$folder/$(date +%m%d-%H%M%S)-${name//\//-}"
  fi
  echo "$(date +%FT%T) $commit $verdict $((SECONDS - began))s $name" | tee -a "$folder/results"
}

cluster_packages() {
  git grep -l '/kit/testcluster"' "$branch" -- '*_test.go' | cut -d : -f 2- | xargs dirname | sort -u | shuf
}

for ((round = 0; round < rounds; round++)); do
  for package in $(cluster_packages); do
    job "$package" go test -tags slow -count=1 -vet=off -shuffle=on -timeout 60m "./$package"
  done
  job checker go run ./cmd/tally-check --time 2m --clusters 1 --dir "$folder/running/check"
  for model in sitting any notarised-sitting notarised-any; do
    job "simulator-$model" go run ./cmd/tally-sim run --faults "$model" --first "$SRANDOM" --seeds 500
  done
  job fuzzers tools/fuzz.sh 20000x
  git -C "$folder/tree" ls-files -z --others -- '*/testdata/fuzz/*' | env -C "$folder/tree" xargs -0 -r cp --parents -t "$checkout"
done
