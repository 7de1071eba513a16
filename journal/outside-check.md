# Checking the new promises from outside

The feed, the links, admission, recovery and the ledger were all rewritten for one release. [The first outside check](independent-check.md) knew none of
that. It had no packets, so the voters' UDP links never ran under it. Its ledger had two commands, its clusters were young, and it never lost two voters.
So [`tally-check`](../contributing/checker.md) was extended from the README and `docs/` alone, without reading the product's ledger or verifier.

## What is promised, and what checks it

A name in quotes is a line of `tally-check`'s output. "Not here" means that only the product's own tests, the simulator or the lab cover it.

| promise | where | check |
|---|---|---|
| A saved entry survives one voter's loss, and a power cut of all | promises P1 | "P1 a receipt's entry stays", with torn writes |
| One history, whatever is restored, copied or retired | P2, P6 | "P2 one root at each size", "P2 one entry at each index" |
| A learner's prefix never shrinks, even when its disk goes back | P3, R12 | "P3 a prefix never shrinks", "P3 a tail has no gap" |
| Memberships follow from the genesis; retired keys count for nothing | P4, R8, R15 | "P4 handovers match the log", "P4 two seats of the epoch sign", with retired machines running |
| Stale, never wrong; relays may lie | P5, R11 | "P5 answers fit their index", "P5 proofs verify", "P5 balances and histories" |
| A voter that lost data or its mark returns under a new key; a copied mark is void | P6, R9 | "P6 a new generation after loss" |
| A command is in the log at most once, and only if it was sent | P7 | "P7 once, and only if sent", "P7 a resend gets its receipt", "P7 a clash is real" |
| The horizon, the forgotten boundary, and ids from the future | R7 | "R7 horizon and forgotten ids" |
| "Not found" means that the whole log was searched | api, storage | "R7 look-ups", on pruned nodes and with the archive down |
| A node that cannot know says `out_of_range` with its first index; every code means what the table says; a wrong checksum is never saved | api | "error codes say what happened" |
| Barrier reads are linearizable, and `Barrier` proves its challenge | api, state-proofs | "barrier reads miss nothing" |
| `minIndex`, `maxStalenessMs`; log time never goes back | api, formats | "minimum index and staleness", "log time never goes back" |
| Restarts, and one loss at a time, need no operator; a power cut needs only `tally resume`; `--without` works | promises, runbooks | "recovery after the schedule" |
| An old cluster recovers like a new one; a newcomer learns the archive's place; every node serves the whole log | archive, storage | the same, on half of the schedules |
| `tally restore` refuses, untouched, unless the others vote; a true word is never refused; SIGTERM ends a node | runbooks, operations | "no crash or false alarm" |
| When two voters lose data the log stops; learners veto three restored disks | promises, R10, R13 | "P6 two losses stop the log", "recovery after the schedule" |
| A successor starts on pruned survivors, inherits their ids, and loses only what the lost voters alone held | successor | "P1 a successor keeps what survived", and the P7 checks across it |
| A rolling upgrade works, any node can go back, and rules 1 hold until `finish` | runbooks, ledger | all checks, with `--upgrade-from` |
| Voters may be rebooted, lose data or be swapped during it; if two upgraded ones wait, upgrading the third lets them resume | runbooks | the faults "beside the earlier build" |
| A voter asks for a key only beside two proven peers or under a permit; a candidate passes on a certificate that it alone holds | protocol | "recovery after the schedule", where chance brings it. The simulator aims at both |
| A voter that is far behind gets no batches, and still catches up under load | protocol, overload | "recovery after the schedule", at 500 commands/s only |
| Connections that a cut has reset, or left silent, are replaced | learners, links | the same, with "reset after a cut" |
| A refusal says whether the command may be saved, also from a voter that has just lost touch | api, overload | "error codes say what happened", "P7 once, and only if sent" |
| Nodes keep their data while the archive's folder is gone | archive | every node must serve the whole log at the end. An empty mount point: not here |
| Assets, legs, holds, expiry, mandates, returns, limits, freezes, closing, ranges, payees, bounds, and the order of refusals | ledger-formats | "results follow the ledger", "holds and mandates" |
| Every entry's time, salts and lines | state-proofs | "lines and times follow the ledger" |
| A reference is booked once, also when it is forgotten; returns never pass the payment | ledger | "references are booked once", "finding a reference" |
| State hashes prove results, balances and absence | formats, state-proofs | "state hashes prove results", "rows prove balances" |
| A client reads only its own, and no other name's legs | security, ledger | "clients read only their own", "expected receipts are one's own" |
| An abusive caller harms no answer, and no node ends | security, overload | all checks. Others' latency meanwhile: not here |
| Voters talk over UDP under loss, and over TCP behind a proxy | links | all checks, on both networks |
| All that a release stored opens; a program written from the last release's docs works | changelog | by hand, [below](#formats-and-old-programs) |
| P8 and all other figures; budgets by name; alarms' texts | performance, security | not here |
| A pause is no overload; turns by name; credit; a snapshot's share of the disk | overload | not here |
| The feed's pacing, its codes for light logs, and anything that needs more than four learners | learners | not here |
| Enrolment, renewal, revocation within 5 s, rotation; trust never moves backwards; status names who lacks a revocation | enrolment, security | not here |
| Bulk files, `Execute`, statements, the Go client's errors, exit codes, audit, S3 | cli, api, auditing | not here |
| Wrong clocks, flipped bits in memory, failing and full disks, moved voters | promises, storage | not here |

## Choices

- **The rig uses the lab's runner, network and traced disk.** Its own proxy could not lose packets, and a second namespace library would only
  have been a second place for bugs. What must be independent is the judgement, so the test of imports now covers the clients and the judge.
- **The reference ledger is exact.** The old one allowed any refusal that applied, since the docs gave no order. They now do. It also derives every salt from the
  logged secret, so one comparison of an entry's stamp covers each balance that the entry changed.
- **Bounds are lowered** to 512 references and a handful of holds, mandates and ranges. With the defaults no run would forget a reference or see `full`.
- **The loss of two voters is a last act**, and not one more random fault. The judge then knows exactly which answers a successor may take back.
- **The operator is strict.** It adds a flag to `tally resume` only when the command asks for it, and never `--no-witnesses`.

## What it found

All runs were on one shared 32-core VM at a load of 100 to 300, with fresh seeds.

| | fault of the product | how it showed | cause |
|---|---|---|---|
| 1 | One client's command was booked in another's name | A sound command got `invalid_argument` for the id "", 27 ms after another client had sent noise to that voter | All framed streams shared one request, and a failed decoding did not empty it. A frame with a whole transfer and one bad byte then gave "bob never sent the entry at 527". That frame is now one of the abuses. The last release lacks the fault. |
| 2 | A voter panicked as it was swapped out | Once in eleven schedules, and once in 536a348 | It went on with its turn after it had lost its seat. |
| 3 | `tally upgrade finish` exited with 0 and did nothing | Proved balances had no rows, and no entry had a time | No voter answered, so none had a newer build. |
| 4 | A learner that lagged behind the switch called sound reads invalid | Four upgrades of ten | It judged the request by its own rules, so a client would not have asked another node. |
| 5 | Fresh commands were refused as outside the id window | Eight commands, in one schedule of 26 | By reading: a proposer that hears no peer logs the current time 0, and every id is then too far ahead. |
| 6 | A false `two_voters_lost`, which advises a successor | For 0.7 s, in one schedule of 26 | A rolled-back voter counted two wiped machines that had held seats in its stale membership. |

The runbook for a full disk also read as if a newcomer needed only `retain`. A node with `retain` and no `archive` refuses to start.

The reference ledger matched every result, salt, line and row from its first run. `ledger-formats.md` leaves open whose name a mandate or a range
counts for when names tie for forgetting, and that closing an account ends its freeze. The guesses were right, or never mattered.

## Wrong guesses

- **The rig passed `--peer` to every node,** as it always had. That replaced the `peers` which `tally successor found` writes for the new voters, and four
  successors never started. Voters now get no flag that the runbooks lack.
- **Fault 3 was first blamed on `GetBalance`,** for not waiting. The record showed that the log had no switch. The judge now says so in those words.
- **Eleven clusters in one process** gave a heap of 17 GB, and five schedules of 24 ran out of time. The same 47,000 entries took 2 s to read from one node and 15 s from the next,
  and a read that waits for nothing took up to 250 ms at the median. No limit was raised. Each schedule got a process of its own, and none of the next 26 ran out of time.
- Two failures were the checker's: it sent a wrong checksum to the last release, which has no such field, and it took `tally resume`'s refusal for a fault while the archive was down.

## The first full check

After faults 1 to 3 were mended: 26 schedules of two minutes, half of them on old clusters, with 4,663 faults and 8.5 million calls. Faults 5 and 6 were its two
failures. No run of any length showed a fork, a lost entry or a wrong balance, apart from fault 1.

With fault 4 mended too, ten rolling upgrades from 536a348 passed under 758 faults, in which nodes went back 17 times.

## The check after the last fixes

At 7387262, with faults 5 and 6 mended: one schedule on each of 114 VMs, most of three cores. 90 ran a minute of faults, and 24 were rolling upgrades from 536a348 of 40 s. In all there were 9,975 faults,
56 old clusters and 30 successors. No history forked, no confirmed entry was lost and no answer was wrong. Every upgrade passed. Three of the other schedules failed, and none was run again.
All three are mended:

| seed | what was seen | cause |
|---|---|---|
| 512357201454 | `tally resume` refused a true word, and advised a successor. A second later it judged the right voters | **The product's.** Three retired machines had come back with old disks at the genesis's addresses, while the sitting voters were restarting. The command took the retired ones for the cluster, and a learner's later certificate vetoed them. It now names the sitting voters and looks for them, with a test |
| 493358063905 | No recovery in time | The checker's. It kept c dead, cut a's power again after `resume --without c`, and never gave that command a second time. The product waited, as it must. The operator now gives it whenever one of the two is unproven |
| 954613623043 | `lstat` of a voter's data folder failed | The checker's. It cut a newcomer's power 14 ms after its first start, before the folder was made, and the traced disk took that for an error. A test provokes it |

After that mend, at e364b0d, eight more schedules of a minute passed, with 764 faults. That is far short of the hour that a full check takes.

## Giving back what the rewrite had lost

- **Resets.** The lab's network only held bytes back during a cut. It now also ends a link's connections: relayed ones directly, and real ones with `ss --kill` at both ends, before the cut is lifted.
  Forging a reset in the packet network would have needed each connection's sequence numbers.
- **Losses during an upgrade.** The upgrade held the one permitted loss from its first step to its last. It now takes it for one voter's step at a time, and is spread over half of the schedule.
  Two upgraded voters that are rebooted beside one of the old build wait for a permit, which that build cannot take. The runbook had no step for it. It now upgrades the third, and `tally resume` says so.

On one 32-core VM at a load of 60 to 370, with fresh seeds, nothing failed:

| | schedules | faults |
|---|---|---|
| rolling upgrades from 536a348 | 30 | 2,238 |
| others | 22 | 1,919 |

## The check of the final code

A model that had written none of the product read each change since 60a45ae for wrong answers, lost data, broken formats and the return of what the redesign had deleted. It found none.
Each of three runs had fresh seeds, and 10 or 13 clusters on 18 or 24 cores of a shared VM. A schedule had 90 s of faults, or 60 s if it was an upgrade from 536a348.

| commit | schedules | old clusters | upgrades | minutes under faults | faults | failed |
|---|---|---|---|---|---|---|
| cc25be6, beside the whole test suite and its fuzzing | 42 | 21 | 15 | 55.5 | 5,375 | 9 |
| 9e53aac, after two more fixes of the product, mostly alone | 55 | 27 | 20 | 72.5 | 7,360 | 2 |
| The same product, with the checker mended | 53 | 27 | 20 | 69.5 | 7,008 | 3 |

None showed a fork or a wrong answer, or lost an entry while at most one voter lost data. **Two findings of the last run are open.** No limit was changed, and no seed was run again.

| seed | what was seen | cause |
|---|---|---|
| 17175469122, -123, -124, -128, -130; 422300564480 | The final reads took over 60 s | Starvation, at a load of 250 to 360. Every node that was reached served steadily, with no pause over 1.6 s. The same tail takes 1.0 to 1.2 s on a free core, at 60a45ae too. Judged against the first node's copy of the log, their records pass all but the three checks that need the handovers, which were never fetched |
| 422300564473, -475 | The upgrade was at its last nodes when the time ended | Starvation: the checker itself stood still for over 80 s of 120. Only the checks that need no final log were judged |
| 422300564476 | A swap found no quorum while the cluster grew old | The same. Every node still ran 536a348 |
| 53192447775 | `tally resume --without` refused the operator's word | The checker's. The command still ran when the next fault rolled one of its two voters back, so the word had become false. No loss now begins until it has ended |
| 53192447802 | A thin learner proved a state that is not in the log | The judge's. A voter had shown the same state. All three voters were then lost, and the successor rightly dropped those entries. The judge went by the answer's certificate, but a state has a later one of its own. The saved record now passes |
| 800450953938 | A voter panicked as it was swapped out | 536a348's, which it still ran. It is fault 2 above |
| 800450953955 | An upgrade stopped after a power cut of all nodes | **Open.** The voters were upgraded and the learners were not. No rebooted learner of 536a348 answered the roll call, so `tally resume` refused, and advised starting them or `--no-witnesses`. The checker never gives that flag. The runbook now says to upgrade the learners; the checker does not yet do so |
| 109522086849 | A successor lacked four receipts' entries, which the surviving voter had signed | **Open, and the product's.** The survivor was cut off as it signed them, so by the timing only the two lost voters had their certificate. A successor inherits only what a survivor holds a certificate for, and not its votes. That is less than "only entries that those two alone held can be lost" |

**A wrong guess.** The slow final reads were first blamed on the new joining of HTTP/2 writes. Both builds took the same time, alternately.

### Formats and old programs

| check | result |
|---|---|
| The final code opens both pinned sets, and a fresh one written by 536a348: data folders, backup, archive and receipts | whole |
| The build that pinned `v2.zip` opens what the final code writes | whole, with the same kinds of files |
| 536a348's Go examples, and the program in its `api.md` | They compile. That program submits and reads, built against either release |
| Its Node.js example, its `tally transfer`, `verify` and `balance`, and its README's `curl` and three voters | They work against the final code |
