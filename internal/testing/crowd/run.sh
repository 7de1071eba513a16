#!/usr/bin/env bash
# run.sh BIN OUT [CLIENTS]: kills and restarts a voter under three crowds of CLIENTS each (5,000), while 30 other clients time
# their commands in OUT/others. BIN holds tally and crowd. It needs cores 0 to 27, and the ports from PORT (7400) on.
set -eu
bin=$(realpath "$1") out=$(realpath "$2") each=$((${3:-5000} / 50)) address=127.0.0.1:${PORT:-7400}
settle=${SETTLE:-30} seconds=${SECONDS_IN_ALL:-60} dir=$(mktemp -d) pids=() crowds=()
trap 'kill -9 "${pids[@]}" "${crowds[@]}" 2>/dev/null || true; rm -rf "$dir"' EXIT
mkdir -p "$out"
"$bin/tally" dev --dir "$dir/dev" --learners 1 --listen "$address" --once >"$out/dev"
cd "$dir/dev"
for i in $(seq 0 150); do "$bin/tally" credentials issue "u$i" --role client --timeout 1ms >/dev/null 2>&1; done

node() {
  taskset -c "$1" "$bin/tally" "$2" --config "nodes/$3" >>"$out/$3.log" 2>&1 &
  pids+=($!)
}
crowd() {
  taskset -c "$1" "$bin/crowd" -seconds "$seconds" "${@:3}" >"$out/$2" &
  crowds+=($!)
}
for seat in a b c; do node 12,13 notary "$seat-notary"; done
node 8-11 voter c
node 4-7 voter b
node 0-3 voter a
"$bin/tally" health "$address" --wait --connection users/admin

crowd 14,15 others -clients 30 -rate 1000 users/u150
crowd 16-19 crowd0 -clients "$each" -rate 500 users/u{0..49}
crowd 20-23 crowd1 -clients "$each" -rate 500 users/u{50..99}
crowd 24-27 crowd2 -clients "$each" -rate 500 users/u{100..149}
sleep "$settle"
kill -9 "${pids[-1]}"
unset 'pids[-1]'
date +"killed at %T"
sleep 3
node 0-3 voter a
wait "${crowds[@]}"
