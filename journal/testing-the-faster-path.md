# Trying to break the faster main path

A model that wrote none of it spent an hour on tickets, named batches, overlapping calls of the notary, the takeover in two trips, voting while applying lags, the tables for signatures, and the learners' unchecked chunks and exact ranges.
It read each change first, and then aimed faults at real processes. A recorder whose judge shares no code with Tally checked every answer against the final log and a reference ledger.

## Found

- [sealed-1](bugs/sealed-1.md), by reading: a true seal vouched for unchecked chunks of a retired epoch.
- [checker-resume](bugs/checker-resume.md): a false failure of the checker.
- [approved-return](bugs/approved-return.md), by the checker: the approval of an old payment's return was refused.
- Three replacements of fault tests were looser, and were [put back](fault-tests-of-version-6.md#the-faster-main-path).

No run lost a saved entry, forked, or gave an answer that differs from the log.

## Recorded runs

Most ran on two cores, at 100 to 200 commands a second. Their reboots and power cuts lost the writes that were not synced, except in the learners' runs.

| what was tried | commits | faults | receipts | verdict |
|---|---|---|---|---|
| The leader or its notary is killed, paused or muted. Within the takeover it comes back, or followers or notaries are killed, rebooted, cut off, wiped or rolled back, or all lose power | 6901b44e twice, e4e0dce5 | 131 | 81,000 | Held. See below for two earlier runs. |
| The same, while each start of a voter, notary or learner draws 8b2565ed or this build. Then `upgrade finish` amid pauses, a power cut, and more such faults | c0d56f55, 0d203b6b | 117 | 22,000 | Held. The command refused while a notary was old or down. |
| Rounds of mixed faults and blackouts | 70fb8506, 0d203b6b | 56 | 63,000 | Held. |
| A voter and its notary go back together, beside partitions | e5c31f68 | 9 | 21,000 | Held. |
| A region stays away for longer than a lease, and the other notaries restart | 6901b44e | 1 | 21,000 | Held. |
| One voter's applying is stalled, so that it has saved entries only in its journal. Then the other signer is wiped, or all lose power | 6901b44e, built with that stall and to count as behind from 768 KiB | 8 | 34,000 | Held. With the real bound and 35 MB a second, seven such rounds all recovered, but that run was cut off before it was judged. |
| Learners are paused, starved, killed and wiped together, while epochs change | 7d4faa47, 9bd5a0e5 | 53 | 22,000 | Held. All served again after 2 to 12 s. |

The lab held every check in `everything-at-once` at 10,000 commands a second, and in `notary-faults`, `power-cuts` and `swap-storm` at 1,000. `tally-check` passed seeds 8803 (an upgrade from 8b2565ed), 8807 and 8812. Seed 8811 failed twice, for the two bugs above that name the checker, and has not been run since.
The simulator passed 15,500 fresh seeds, spread over its four models and these commits.

**Two runs of the first row failed their check of progress,** at 5e77b141 and 6901b44e. On two cores that also carried the recorder's proxies and a simulator, no probe got a receipt for 45 s after a fault. In the first, connections were given up and made again until all leases ended.
Their records show no other violation. [Handshakes](bugs/standstill-1.md) got more patience between the two. The same seed then passed on two cores that were 85% busy, and another passed on twelve at three times the load.
So the cause is probably a lack of processors, but no profile of those stalls shows that.

## Read

- **The joint proposal.** It is unique, since two proven followers' first answers never change. Two votes for it show in every quorum of step 5, and any proposal that leaves that step has first reached a quorum, so the later steps are QuePaxa's own. The mark on a hedge keeps a vote of step 4 from completing one of step 5.
- **Signatures.** The tables accept what `crypto/ed25519` does. S must be canonical, the key is decoded by the same lenient rule and hashed as given, k is reduced and then multiplied exactly, so that points of small order agree, and R is compared as bytes with no cofactor.
- **The key index** now compares a prefix where it compared a padded key. Every caller pads with zeros, so old entries replay alike.

## Not tried

Snapshots of a running process's memory, and so two branches of one lane, were tried only in the simulator. Nothing here ran at 40,000 commands a second, or with more than eight learners.
