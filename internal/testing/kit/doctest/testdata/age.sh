# Makes the new cluster an old one. Its voters prune, and are then replaced by newcomers that have no settings
# of their own and start from snapshots.

tally open 2
old_id=$(tally id)
tally transfer 1 2 250 --id "$old_id" --memo "an old payment"

for name in a b c; do
  ssh "${host[$name]}" "sed -i '/\"data\":/a \"archive\": \"/mnt/tally-archive\", \"retain\": \"1MiB\",' /var/lib/tally/node.json"
  ssh "${host[$name]}" systemctl restart
  tally status --wait
done

# A backup says where a node's log starts.
has_dropped_its_start() {
  local name
  for name in "${!host[@]}"; do
    [[ $name == *-notary ]] && continue
    rm -rf probe
    tally backup probe --config "$HOSTS/${host[$name]}/var/lib/tally" --json | grep '"first[a-z_]*": *"[1-9]' || return
  done
}

round=0
until has_dropped_its_start; do
  round=$((round + 1))
  ((round < 100))
  for line in $(seq 2000); do printf '{"opaque": "", "reference": {"text": "filler-%d-%d"}, "memo": "%0300d"}\n' $round "$line" 0; done >"filler-$round.jsonl"
  tally bulk "filler-$round.jsonl" --batch "filler-$round" --total 0 >/dev/null
  sleep 0.5
done

declare -A next=([a]=fra.example [b]=par.example [c]=mil.example)
for seat in a b c; do
  host[${seat}1]=${next[$seat]}
  tally credentials issue "${seat}1" --role voter --address "${next[$seat]}:7400" --dir bank
  install_node "${seat}1" voter
  tally replace $seat --with "${next[$seat]}:7400"
  ssh "${host[$seat]}" systemctl stop
  unset "host[$seat]"
  tally credentials revoke $seat --dir bank
  send_to_nodes ca.pem
done
has_dropped_its_start

check_old() {
  tally lookup "$old_id" | grep "transfer 250"
  tally audit "$HOSTS/mnt/tally-archive"
}
