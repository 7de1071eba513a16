# The promises at f7ba299d

A model that wrote none of Tally recorded clients under faults for an hour, so these verdicts are model-labelled.
**No record shows a fork, a lost entry, a double payment or a wrong answer.** "Held" means only that no check found a counterexample. P8 was not judged.

## Method

The recorder is that of [the earlier checks](checking-the-promises.md), and is not in the project. Its reference ledger was taught version 6 from [the specification](../spec/ledger-formats.md), and its judge shares no code with the product.

Voters, notaries, learners and two branches are real processes. Clients use JSON, streams, the Go client and the command. They send the ledger's commands in right and wrong roles, and send old references again under new ids.
`recent_references` is at most 512, or 65,536 at the full rate, so most references are on the voters' disks. At the end all voters, notaries and learners are killed and restarted, except a herd, and every answer is compared with the log that they then serve.
The machine had 32 cores, and other tests kept it saturated.

## Records

| commit | record | faults | entries | receipts | reads | verdict |
|---|---|---|---|---|---|---|
| f7ba299d | full rate | 30 | 5,004,334 | 4,953,599 | 36,266 | held |
| f7ba299d | 400 learners | 4 | 77,785 | 14,693 | 30,568 | held |
| f7ba299d | gaps | 26 | 81,791 | 57,572 | 43,365 | held |
| f7ba299d | two of random faults | 100 | 110,468 | 70,979 | 99,562 | held |
| f7ba299d | a settlement day, with 127 checks | 42 | | | | held |
| 9c3bcb08 | 400 learners; gaps; random faults | 67 | 171,930 | 77,210 | 86,554 | held |
| f9ab6313 | four of random faults, power cuts and second faults | 157 | 125,822 | 75,257 | 111,444 | held |
| b9b2d736 | full rate; gaps; two of random faults | 118 | 3,508,549 | 3,397,703 | 151,484 | held |
| b9b2d736 | gaps, on starved cores | 11 | 39,653 | 26,109 | 27,401 | safe, but [the log stood](#what-did-not-pass) |

- **Full rate.** Four Go clients offer 40,000 referenced payments of 1 KB a second on 14 cores, and one in twenty is an old one. A voter is swapped, restored, killed, paused, left without its notary and left far behind. Then the power is cut, and a voter is wiped.
  Two learners and the branches fail meanwhile. The load falls to a quarter whenever a catch-up has taken 10 s. In 78 of 157 seconds, at least 38,000 got a receipt. The clients refused 679,374 commands as not sent, and none of those is in the log.
- **400 learners.** The brief's three failures come together, at 150 commands/s. All learners are paused for 51,274 entries, in which a voter is swapped. They are released as another voter returns from an older backup, and the retired voter returns with its old key. On 14 shared cores all were current after 66 s.
- **Gaps.** A voter must vote while far behind, with one peer down and the learners cut off. Then one of the three loses its disk or is killed, or the power is cut. The ext4 volumes lose their unsynced writes.
- **Random faults** overlap: kills, pauses, reboots, cut links, damaged files, empty and old disks, and moved or replaced notaries. Branches are also wiped, rolled back and damaged.
- **The settlement day** is [the guide's](../docs/settlement.md) own code, with Python, Node and PostgreSQL, while one to three voters are killed every few seconds. A command that exits 3 is run again.
  Then owners, an approver, the issuer, a reader, a viewer and a monitor try to approve, reject, net and settle, some at once. Racing senders of a pain.001 with 3,000 payments are killed, and the camt.053 is compared with it.

## Verdicts

The cases are those of the five records at f7ba299d. A case is one comparison, so an entry that many reads show counts many times.

| promise | made in | cases | verdict |
|---|---|---|---|
| P1 A saved entry survives | brief, promises | 5,096,843 | held |
| P2 One history | brief, promises | 3,980,674 | held |
| P3 The prefix never shrinks, at a branch too | brief, promises, branches | 269,279 | held |
| P4 Certificates and memberships follow from the genesis | brief, promises | 131,752 | held |
| P5 Nothing past the verified index is served | brief, promises | 3,640,844 | held |
| P6 A voter that lost data takes a new generation | brief, promises | 11 | held |
| P7 An id is in the log once | promises | 5,170,552 | held |
| P8 Latency | brief, promises | | not judged. On this saturated host, p99 was over 50 ms in most seconds at the full rate |
| The log goes on by itself | brief, promises | | held within the fault model's table. One record needed `tally resume`, after all voters were rebooted and one also lost data |
| A voter that is far behind votes, and loses nothing | promises | 9 | held. The log stood for 2.1 to 4.4 s, on a narrow link |
| A result that is confirmed on demand is the log's | api | 1,241,410 | held |
| Attestations are two seats' word on the true log | state proofs | 5,242 | held |
| Every result follows the published rules | ledger | 5,274,378 | held |
| Balances and histories are exact | ledger, api | 85,351 | held |
| Reads are as fresh as was asked | api | 35,432 | held |
| A reference that is sent again is not booked again | ledger, references | 223,395 | held. 30,523 searches found a reference on disk |
| Only another owner's approval books what waits | ledger | 593 | held |
| Cycles have no gap or overlap, and only the issuer settles | ledger | 42 | held |
| A batch pays each line once, in order | files | 8,741 | held |
| pain.001 pays once, and camt.053 shows each movement | files | 3,000 | held |
| A branch shows its owner's true accounts, and no others | branches | 9,947 | held |
| Each role reads only its own | security | 89,837 | held |

## Does the judge see a violation?

A record at f7ba299d was spoilt in 43 ways, one at a time, and the full-rate record in three. The judge caught all 46. Among them are a lost entry, one seat that signs twice, a reference that is paid twice,
a sender that approves its own command, a cycle that is settled twice, and a branch that goes back.

## What did not pass

- **The log stood for three minutes in two records at b9b2d736,** while a herd of a higher priority took their cores. Both went on by themselves once the cores were free. That is the known issue [`standstill-1`](../docs/known-issues.md#the-log-or-a-node-stops). One record shows no other violation, and the other ran out of time unjudged.
- **Two full-rate runs and four of 400 learners were stopped unjudged,** for lack of time, cores or memory. The herd first caught up once its load came in one burst a second, and its learners had `GOMEMLIMIT=64MiB`.
- **The judge was wrong five times.** It misread the two fields below. It also objected to three documented answers: an approver reads a command that waits, a branch refuses history that it has yet to fetch, and a paid file under a new name is logged as duplicates.
  One early record, which is not in the table, fails only by the last of those.

## Small faults

- The specification does not say that `waiting` has 0 in `leg`, where `needs_approval` names the leg. And "`wrong_cycle`, with that `entry`" can be read as the last cycle's end, though it is the entry that settled it.
- When the voters were starved, `tally replace` said of one that "its disk is full, hung or very slow". The disk was in memory, and `tally status` blamed the notaries.
- `tally settle --help` does not say that `--reference` is required.
- A monitor that runs `tally approve` is told that it "takes the role voter or learner or client or reader or admin or viewer", though only a client may approve.

## Not covered

- Delay between regions, lost packets, wrong clocks, memory snapshots, lying relays, and full disks. No link between voters was cut at the full rate.
- More than 400 learners, or a herd at the full rate. The 50,000 entries of the herd's backlog were opaque, and of 32 bytes.
- Upgrades, successors, S3, enrolment and the rotation of keys.
- A ledger that forgets, runs of the default size, damaged runs, overflows, and references that differ only in leading zeros.
- The Java client, CSV files, and the Go client's reads from a branch. Python and Node made only the guide's payments.
