# Stand-ins for ssh, scp and systemd. A host is a folder under $HOSTS, and a loopback address.
# A unit is started from the ExecStart line of the file that the runbook installed.
# shellcheck disable=SC2029,SC2030,SC2031,SC2032,SC2033,SC2086 # This ssh is a subshell, and splits command lines into words.

# rooted HOST TEXT moves the paths in TEXT into the host's folder.
rooted() {
  local text=$2 path
  for path in /var/lib /usr/local /etc/systemd /backups; do text=${text//$path/$HOSTS/$1$path}; done
  text=${text//\/mnt/$HOSTS/mnt} # All hosts mount the same volume.
  printf %s "$text"
}

ssh() (
  HOST=${1#root@}
  shift
  eval "$(rooted "$HOST" "$*")"
)

scp() {
  local args=() arg host
  for arg; do
    if [[ $arg == root@* ]]; then
      host=${arg%%:*} host=${host#root@}
      mkdir -p "$HOSTS/$host"/{var/lib,usr/local/bin,etc/systemd/system}
      arg=$(rooted "$host" "${arg#*:}")
    fi
    args+=("$arg")
  done
  cp --no-dereference "${args[@]}"
}

# The default timeout is too short for a busy test machine. A later --timeout wins.
tally() { command tally --timeout 2m "$@"; }

useradd() { :; }
chown() { :; }
runuser() { "${@:4}"; }

systemctl() {
  case $1 in
  enable | start) start_unit ;;
  disable | stop) stop_unit ;;
  restart | try-restart) stop_unit && start_unit ;;
  *) return 1 ;;
  esac
}

start_unit() {
  local root=$HOSTS/$HOST command
  command=$(rooted "$HOST" "$(sed -n 's/^ExecStart=//p' "$root"/etc/systemd/system/tally-*.service)")
  grep -q mark_dir "$root/var/lib/tally/node.json" || sed -i "1a \"mark_dir\": \"$MARKS/$HOST\"," "$root/var/lib/tally/node.json"
  # timeout ends the node even if the test is killed.
  timeout 900 $command >>"$root/log" 2>&1 </dev/null &
  echo $! >"$root/pid"
}

stop_unit() {
  local pid
  pid=$(cat "$HOSTS/$HOST/pid")
  rm "$HOSTS/$HOST/pid"
  kill "$pid"
  while grep -qs '^State:\s*[^Z[:space:]]' "/proc/$pid/status"; do sleep 0.02; done
}

stop_all() {
  local file
  rm -f loading
  for file in "$HOSTS"/*/pid; do
    if [[ -e $file ]]; then ssh "$(basename "$(dirname "$file")")" stop_unit || true; fi
  done
}
trap stop_all EXIT

# SUFFIX ends the names of the voters that hold the seats after the first section.

# The test calls before_SECTION where there is one, and after_each after every section.

after_each() {
  tally submit "after $1" --receipt "receipt-$1.json"
}

# These sections promise that the log keeps saving, so no command may fail while they run.
before_add_a_learner() {
  touch loading
  while [[ -e loading ]]; do
    tally submit load >/dev/null
    sleep 0.05
  done &
  load=$!
}

lose() { ssh "${host[$1]}" systemctl stop && rm -r "$HOSTS/${host[$1]}/var/lib/tally"; }

before_replace_a_notary() {
  grep -qF "\"${host[b2]}:7400\"" deploy/prometheus/targets.json # The voter that was swapped in is scraped.
  lose b-notary
}

before_lose_a_region() { lose c$SUFFIX && lose c-notary; }

mkdir -p "$HOSTS/mnt/tally-archive"

# An emptied mark is as void as one of another boot. A deleted one would look like a move to another host.
reboot() { ssh "${host[$1]}" "systemctl stop && truncate -s 0 $MARKS/${host[$1]}/* && systemctl start"; }

before_a_power_cut() {
  rm loading
  wait $load
  for name in a$SUFFIX b2 c2; do ssh "${host[$name]}" "systemctl stop && truncate -s 0 $MARKS/${host[$name]}/*"; done
  for name in a-notary b-notary-2 c2-notary; do ssh "${host[$name]}" systemctl restart; done
  for name in a$SUFFIX b2 c2; do ssh "${host[$name]}" systemctl start; done
}

before_a_rebooted_voter_waits() {
  tally status --wait
  ssh "${host[b2]}" systemctl stop
  reboot c2
  until { tally status || true; } | grep 'voter_unproven (c2)'; do sleep 0.1; done
}

before_lose_two_notaries() {
  ssh "${host[b2]}" systemctl start
  tally status --wait
  tally balance 1 --node "${host[branch-1]}:7400"
  lose b-notary-2 && lose c2-notary
  until { tally status || true; } | grep notaries_lost; do sleep 0.1; done
}

before_lose_two_voters() { lose b2 && lose c2; }

at_the_end() {
  local receipt
  tally verify receipt-lose_two_voters.json
  rm receipt-lose_two_voters.json
  for receipt in receipt-*.json; do tally verify "$receipt" --genesis bank/genesis-*.json; done
  tally audit "$HOSTS/${host[d]}/var/lib/tally/data"
  grep -q retain "$HOSTS/${host[d]}/var/lib/tally/node.json" # It was installed after retention was turned on.
  if [[ $SUFFIX ]]; then check_old; fi
}
