# Notaries

## The problem

Four known faults could fork the log, and all had one cause: a voter's only memory of its votes could go back with it.

- One voter that returned to a snapshot of its memory forked the log by a message that was unread at the snapshot. The peers' counts and the wait for witnesses both came too late for that. A scripted run of the simulator showed it every time.
- Two retired voters did the same if they could call no learner, or one that greeted late.
- Three disks that went back together look like a power cut. So a power cut needed an operator, and a false word forked the log.

Each earlier fix had added a guard that narrowed the window. None could close it, since three voters alone cannot tell a reverted voter from a paused one.

## What was weighed

An exhaustive search of one voter and an outside record (8.7 million states) had ruled out the cheap designs before this work began.

| Design | What breaks it |
|---|---|
| A bucket or cosigner that trails the receipts | A running copy from after its last write |
| A record that is written beside the sync | A plain power cut leaves it ahead of a true disk. Forgiving that one write lets a voter vote twice |
| A counter in place of a hash | A reverted voter's different write passes for a retry |
| The record in place of the mark | One site that is restored with its record counts as proven |
| Learners as the record | An outage of the learners stops the log |

What is left is a small process near each voter, which is called after the sync and before the vote leaves.

## The rules, and why

**A key is bound to one record for life.** The prototype kept a hash for each key, and took an unknown key for a new one. So an emptied notary vouched for anything, and three wiped voters began a second log.
Now a key that cannot go on with its record is given up, and the peers readmit a new one, which they already knew how to do. That one rule is the first notary of an upgrade, a replacement, an emptied notary, a wiped voter, a candidate and a successor.

- Carrying the listed key over to a new notary would have spared a readmission. But an old snapshot would then still be proven, and the old notary, if it came back, would still agree with it.
- The binding was first to be in the journal's stamp. A copy of the disk from between a new key and the first stamp would then have had the old record vouch for a key that it never followed. So it is in the file of keys, and is written with the key.
- One record for each voter would be smaller. But a stale copy, or a start on an empty mount, must open a record without disturbing that of the true disk.

**A notary that has gone back blames nobody.** With a hash alone, a notary that was restored from a backup calls a true disk stale, and two such end the cluster. So the digest also counts syncs.
A record below what the voter has had confirmed is the notary's fault, and costs a key and no data.

**A start moves the record.** Reading it would be simpler. But a call of the last process can arrive after the read, and the new process would then be refused for nothing.

**A vouched disk is not proven.** It takes a permit of all three, so that one site may be restored with its notary. The voters derive its id from their keys, and need no further message.
Under it a voter whose listed key has another notary signs nothing, since that notary would never hear of it.

**The veto is judged together.** A learner's certificate is often beyond one voter's log for an honest reason: it was away, or the signers hold the slot only as a vote.
So each status says how far its disk had come, and only a certificate beyond all three vetoes. The wait for witnesses is 2 s, and is most of the time that a restart takes.

**Two proposals at the top priority.** A leader waits for no sync, so a reverted one can propose twice in a slot before its notary refuses it. The prototype's proposer then concluded nothing, for good.
This one waits for all three recorders, which settles it unless the leader has lost data. To make that case remote, batches and proposals wait for the notary after each new connection.
Holding back everything on a new connection was simpler, but a voter with a dead notary would then look unreachable to its peers.

## The price

The prototype waited for the notary before it began the next sync, and added 5 ms or more to the median on real machines. A sync was already two: the log's, and then that of `head`, which tells damage from a torn write.

These are the simulator's figures, in ms, for three regions at round trips of 12, 22 and 28 ms, a command each millisecond at each voter, and 1 ms for each sync.
A call is the round trip to the notary and its sync. With no notary the mean is 19.3 and the 99th percentile 27.5.

| | call of 0.5 | call of 1.5 | call of 2.5 |
|---|---|---|---|
| Log, `head` and call in turn, as in the prototype | 20.1 / 28.5 | 21.6 / 30.8 | 23.4 / 32.8 |
| The next sync overlaps the call | 19.8 / 27.9 | 20.8 / 28.9 | 23.1 / 31.7 |
| **And `head` is synced beside the call** | 18.7 / 26.1 | 19.7 / 27.7 | 21.3 / 29.6 |
| And `head` is not synced at all | 17.9 / 25.5 | 19.7 / 27.7 | 21.3 / 29.6 |

The guess was that overlapping the next sync would win most of it back. It won a third at best, since a vote still passes through both stages. Moving `head` beside the call won more.

**Can the notary replace the sync of `head`?** For votes, yes: damage to the last records leaves the disk behind its notary, which finds that. But it gains nothing once a call takes as long as a sync, and a call contains one.
And `head` still finds that damage when the notary has been lost too. So it stays.

Builds with `head` in each place, and with no notary, ran as processes on one host at 2,000 commands/s, but that host's load was over 150. Their medians ran from 28 to 87 ms with no order, and say nothing.
On a quiet 32-core VM, with data in memory, `steady.json` had medians of 17.8, 16.6 and 18.0 ms at 9981875a. With notaries, and the other changes up to 01cb843b, they were 18.9, 19.2 and, while the host was busy, 24.6.
The 99th percentiles went from 31.8, 29.0 and 31.9 to 32.8, 33.2 and 43.6. So no notary that trails the votes was built.

Since the disk may be several syncs ahead, a stamp lists up to four digests. Finding them in earlier stamps would have been smaller, but a dead notary would then have pinned the journal.

## What the simulator showed

Two new models run notaries, and stop, slow, empty, restore and replace them. They copy a running core with its unread messages, and put it back.
The old models give the same counts as before over 1,000 seeds each, so a cluster without notaries takes the same steps.

- The first failures were the simulator's own. It took a reverted machine for recovered before its notary had refused it, and then harmed a second. And it leapt the clock of an image that no peer had agreed with.
- So was one at about the 30,000th seed: a reverted machine whose notary was emptied before it could refuse passed for recovered, and a second loss then stopped the log.
- One was real. A reverted voter journaled a second batch under one number, which the wait after a new connection held back. It was refused, started again, and then served that batch from its journal to a peer that had lost the first. Nothing forked, and the log stopped.
  Deleting the journal of a lost disk would have mended that, but a successor may need it. So a start passes over that journal, and keeps it. Passing over only its older part left votes without their batches, which an assertion caught.
- Reverting at random hardly ever gave a leader two lives in one slot: 85 times in 25,000 seeds. A fault that repeats one moment while the notary is down gives 353 in 3,000.
- Without the rule on two proposals, the log forked at seed 14,356 of `notarised-any`, and at none before. So a few thousand seeds say little of that rule.
- Of the planted bugs, random seeds missed one in 6,000: an emptied notary that takes up any record. A scripted test catches it.

## Fresh seeds, and a second look at the models

These results are model-labelled. The tester wrote neither the rules nor the models, and had about half an hour on a host whose load was over 400.

The aim was 100,000 seeds of each model, from seed 1,000,000. The host allowed these, and none failed.

| Model | At 74425db5 | At 0c77487a | CPU for a seed |
|---|---|---|---|
| `notarised-any` | 35,000 | the other 65,000 | 24 ms |
| `notarised-sitting` | 55,000 | 15,000 more | 58 ms |
| `any` | 10,000 | | 58 ms |
| `sitting` | | 4,000 | 78 ms |

Between those commits the product changed: a start gives up a key whose record an earlier, crashed start had left. Real processes showed that fault, and the simulator had passed over it.
It now demands at each start that the key is bound to the record in use, which catches the fault at seed 5.

Each change that was made to the models after a failure was checked.

- **A reverted machine counts as losing until it has a new key.** That was the model's fault. In seed 204,971 one voter had gone back, and its notary was emptied, when a second was rolled back. Those are two losses.
- **An image's second clock is set right.** That was the model's too, whose second clock may leap only once a peer has agreed with it. With the leap kept wherever a peer had, 2,000 seeds pass.
- **False refusals were excused for any machine that had ever been harmed.** That was too wide. A record that was opened after the last harm may now refuse nobody. The seeds above ran with this check.
- **One chain may give two tails after a revert, and `notarised-sitting` reverts only to images that the notary has passed.** These leave out a real stall of the product, which `docs/promises.md` lists as a limit. `notarised-any` still demands one history there.

Reading the rule that passes over a lost journal found no fault. But its only test was one seed, which any change of the schedule would have emptied, and nothing tested that the journal is kept. Each half now has a scripted test and a planted bug.
One narrow gap was seen by reading, and not reproduced. A reverted voter whose notary has been emptied knows of no loss, so it still uses its journal, and might stop the log.

All 23 planted bugs of R16 and R17 are caught. So are 71 of the other 72, with at most 6,000 seeds each. Those seeds miss "sign votes while unproven". The same edit is planted a second time, and a unit test catches that.

## Three gaps that were left

Each has a test that failed first, and a planted bug.

**A successor could start twice.** Its voters' keys had no record, so each start on an unused folder opened a fresh one. After three such restores, a false `tally resume` succeeded.

| Option | Verdict |
|---|---|
| `found` binds the keys, as `init` does | It makes only the new voters' notaries. Three survivors would stay unbound, and two bound keys would start with no roll call |
| `join` calls each survivor's notary | The procedure has every node stopped then |
| One first record for each voter and cluster | A start on an empty mount would use it up, and the true disk would count as lost |
| **The first record is named after the voter's key in the genesis** | Every copy asks for the same one, and a used record refuses to open. The listed key stays unbound, so the roll call stays |

Two wider rules were tried first: naming every record after the one before, and every disk's first record after its oldest key. They would also find out a disk from before its notary came.
But a stale copy can then take that name first, and the simulator saw true disks refused (seeds 170 and 579). Before a successor's first start no copy is stale.

**A lost voter hid its own vote.** It passes over its journal, answers again from a blank recorder, and that record replaced the one with its vote when a successor replayed both. A successor then found 0 of 4 votes.
That could lose an entry with a receipt, though only once both its signers had lost data, which the promises allow. But the bytes were there, so a replay now keeps a vote that a later record lacks.

**Two replaced notaries vouched for copies of their voters,** and a restored third voter joined their start.

- The first idea was for the third notary to hold its voter's last certified slot. But that voter can answer under the permit and die before it sees any certificate, while the other two go on.
- What it must do before any quorum is take the permit. So its notary records that epoch, and a voter that is not vouched for joins no unattended start up to there.
- Recording every permit, or every one that came before the peers' first status, stopped 3 of the simulator's first 67 seeds: a needless resume and then one loss left the voters waiting for an operator. So the permit itself says who is vouched for.

Memory snapshots of the two voters remain a limit, and no rule can end it. They and their old notaries get the very messages that they would if the outage had just ended with the third voter down, and the log must go on then.

## What stays

The peers' counts, the wait for witnesses and the roll call could go if every cluster had notaries. They stay, since they still catch a machine that goes back together with its notary.
For the same reason two voters still wait for a rebooted third whose last certificate they cannot fetch.
