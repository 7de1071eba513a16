# The load and the checks around the commands of docs/enrolment.md.
# shellcheck disable=SC2154 # The test sets $branches and $host.

export GOMAXPROCS=1 # or hundreds of learners on one machine would spend it on idle threads

# It submits until the script ends, and lets no command fail.
touch loading
while [[ -e loading ]]; do GOMAXPROCS=2 tally bench --duration 1s --rate 200 --size 100 --connection admin; done >load.log &
load=$!

# From here on, only the program and its unit reach a host.
eval "real_$(declare -f scp)"
scp() { [[ $1 == tally || $1 == deploy/* ]] && real_scp "$@"; }

now_ms() { date +%s%3N; }

# as_first_branch is curl with the credential that is going to be revoked.
as_first_branch() {
  local folder=$HOSTS/${branches[0]}/var/lib/tally
  curl --silent --show-error --cert "$folder/credential.pem" --cacert "$folder/ca-certs.pem" "$@"
}

# A tail of the log is held open on every other voter and learner, and the time is noted at which the node ends it.
watch_for_refusals() {
  local node
  others=("${host[a]}" "${host[b]}" "${host[c]}" "${branches[@]:1}") watchers=()
  mkdir tails ended
  for node in "${others[@]}"; do
    until as_first_branch --fail "https://$node:7400/livez" >/dev/null; do sleep 0.1; done # each end may still be storing its renewal
    {
      as_first_branch --no-buffer --json '{"from": 1000000000}' "https://$node:7400/tally.v1.LogService/Tail" >"tails/$node" 2>&1 || true
      now_ms >"ended/$node"
    } &
    watchers+=($!)
  done
  for node in "${others[@]}"; do
    until grep -qs '"verified"' "tails/$node" || [[ -e ended/$node ]]; do sleep 0.05; done
  done
  test -z "$(ls ended)"
  revoked_at=$(now_ms)
}

await_refusals() {
  local node
  echo "status showed every node with the revocation after $(($(now_ms) - revoked_at)) ms"
  wait "${watchers[@]}"
  sort -n ended/* | awk -v since="$revoked_at" '{ ms[NR] = $1 - since }
    END { printf "%d nodes ended its connection: the first after %d ms, the median after %d, the last after %d\n", NR, ms[1], ms[int((NR + 1) / 2)], ms[NR] }'
  for node in "${host[@]}" "${branches[@]:1}"; do
    { as_first_branch --http1.1 "https://$node:7400/livez" 2>&1 || true; } | grep -qi alert
  done
}

at_the_end() {
  test "$(tally credentials holders | grep -c 'learner  *enrolled .* 2  ')" = $((${#branches[@]} - 1))
  rm loading
  wait $load
  echo "the load's worst second: $(grep p99 load.log | sort -k 9 -n | tail -n 1)"
}
