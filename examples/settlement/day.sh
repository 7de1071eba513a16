#!/usr/bin/env bash
# One settlement day of a clearing house with three member banks, in euros and dollars.
# Usage: day.sh CLUSTER OUT. CLUSTER is the folder of a new cluster with the clients north, south and west.
set -euo pipefail
cluster=$1 out=$2 here=$(dirname "$0")
day=2025-12-21 # the date of the day's references, as in payments.csv

as() { tally --connection "$cluster/users/$1" --timeout 1m "${@:2}"; }

# The house is the issuer. Member n has the euro account 10n and the dollar account 20n.
as admin reserve 1 999
as admin open 100 --asset EUR --issuing --decimals 2
as admin open 200 --asset USD --issuing --decimals 2
n=0
for member in north south west; do
  n=$((n + 1))
  as admin open "10$n" --asset EUR --owner "$member" --amount 10000.00 --from 100
  as admin open "20$n" --asset USD --owner "$member" --amount 5000.00 --from 200
  # The house can debit a member only as far as the member lets it.
  as "$member" mandate "10$n" admin 20000.00
  as "$member" mandate "20$n" admin 20000.00
done
as admin limit 103 5000.00

# North pays from a spreadsheet. Running this line again would pay nothing twice.
cp "$here/payments.csv" "$out"
as north bulk "$out/payments.csv" --batch "north-$day" --total 1.639,90

# West reserves funds for two deliveries. One arrives in part, and the other is called off.
as west hold 203 201 1200.00 --asset USD --for 8h --payee north --reference BOND-1 --date $day
as west hold 203 202 800.00 --asset USD --for 8h --payee south --reference BOND-2 --date $day
as west post BOND-1 1000.00
as west void BOND-2

# South returns part of north's first payment.
as south return 102 INV-1001 50.00 --submitter north

# The netting cycle moves far more than any member holds. Only the net positions need funds.
as admin legs "$here/cycle.csv" --total 2857500.00 --reference CYCLE-1 --date $day

# Each member exports its statements. Anyone with the genesis file can check them.
n=0
for member in north south west; do
  n=$((n + 1))
  for account in "10$n" "20$n"; do
    as "$member" statement "$account" --output "$out/$account.json" >/dev/null
    tally verify "$out/$account.json" --genesis "$cluster/users/$member/genesis.json"
  done
done
