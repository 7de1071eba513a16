# A million seeds: 53 failures, and no fork

At commit 7387262 the simulator ran 1,020,850 seeds of `any` and 921,759 of `sitting`. Each share of the seeds stopped at its first failure,
so the counts below are not rates. No seed forked. 50 seeds of `sitting` broke `liveness`, and 3 of `any` broke `veto`.
All 53 fail again under `tally-sim replay --faults MODEL --seed N`. **None is fixed.**

| kind | seeds | what is wrong | saved entries |
|---|---|---|---|
| 1. A key made on an empty mount is listed | 28 | the product | none seen lost, but the cluster stops |
| 2. The newest certificate never reaches the voters | 17 | the simulator's operator | none seen lost |
| 3. A candidate is rolled back before its swap | 5 | the fault model | none seen lost, but the cluster stops |
| 4. A revived disk is taken as current | 3 | the simulator's operator | at risk if the veto is overridden |

A script sorted the seeds by their faults and final states. Only a few stories were read message by message, and none of kind 3.
**Every cause in the code, every remedy and every fix below is from reading only.** No fix or remedy was tried.

## 1. A key made on an empty mount is listed

**Seen.** Two voters start on empty folders, and their true disks come back untouched. One voter then loses data, which the model allows.
A new membership is certified after the empty start. In all 28, a voter that started on an empty folder, and had no other loss,
ends with `Lost:true`. 20 seeds end with two voters lost. In the other 8 only the sound one says so, and the real loss goes unnoticed.
In 51932561 the spared voter proposes new members at 316.8 ms, before either true disk has started again.

**From reading.** The membership lists the key that was made on the empty folder. The true disk does not hold it, so `lost` in `role.go`
is true, and rightly: that key may have promised something. `mayList` in `permit.go` exists to stop such a proposal. It counts a peer
as proven by its last status, which can be that of a process that has died. The likely cause is that it counts one such peer while the other asks for a key.
A mistake that loses nothing thus uses up the one loss that the cluster can bear.

**Operator.** With two voters lost, no permit makes a quorum (R10), so it takes a successor cluster. With one lost and another rolled back unnoticed,
only one disk is current, so it also takes a successor. A permit there would be a false word, which only R13 could catch.

**Fix.** In `internal/consensus/permit.go`, let `mayList` count only statuses known to be newer than the request for the key, and add that to R9.
A narrower window may remain. Do not excuse these seeds in the model.

Seeds (`sitting`):
51932561, 52234180, 52272058, 52350966, 52444121, 52481061, 52494524, 52502841, 52561298, 52632489, 52673911, 52744680, 52791388, 53011153,
53034328, 53090317, 53171575, 53180392, 53444374, 53621377, 53841020, 53902807, 53914627, 53981429, 53992773, 54114233, 54211782, 54502872.

## 2. The newest certificate never reaches the voters

**Seen.** A membership is certified, yet the seated voters end one epoch behind it, with one proven and two unproven. No permit is issued after the faults end.
In 52023267 and 52203762, only one voter forms the certificate, and it is then wiped. The other signer repeats its signature in vain.

**From reading.** `attend` in `operator.go` issues no permit while `provenSeats` is two or more. That counts in the newest membership ever certified,
which no seated voter knows. In the membership that they do know, R10 needs a permit, so the product is right to wait.
The surviving signer holds the slot (R1, R5).

**Operator.** `tally resume`, as the voters' state suggests.

**Fix.** In `internal/testing/sim/operator.go`, count a voter as proven only if it has reached the newest membership itself.

Seeds (`sitting`):
52023267, 52203762, 52320223, 52330356, 52544197, 52610448, 52911523, 53000958, 53072193, 53100065, 53420886, 53663366, 53942424, 54283851.

In three more, 53332435, 53463953 and 53513341, a machine outside those seats does report the newer epoch. They are put here by their final state alone,
and whether the voters should have learned from that machine is open.

## 3. A candidate is rolled back before its swap

**Seen.** A candidate's disk moves to another host, and the old host is revived with the old copy. Another seat loses data.
The swap goes through, and the new holder ends lost. Four seeds end with two voters lost, and 52521365 with one lost and one unproven.

**From reading.** That is two losses, which `sitting` should not allow. `loseData` in `faults.go` marks a pending swap as orphaned,
so that the loss falls on the seat. `failOver` does not. The product is right to stop.

**Operator.** A successor cluster, unless two seated disks are truly current.

**Fix.** In `internal/testing/sim/accidents.go`, have a move and a revival orphan the candidate's swaps as `loseData` does.

Seeds (`sitting`): 52521365, 52874399, 53400073, 53503319, 53860105.

## 4. A revived disk is taken as current

**Seen.** A disk moves to another host, and signs there. The old host is revived with the old copy and its mark, and the start keeps its key.
The other signer is down (52081003), rolled back (52904487) or revived too (52420156). A permit then names no disk that accounts for the certificate.
No mount is empty in 52420156: "it last ran on another data folder" comes from the moves between hosts.

**From reading.** `start` in `machine.go` counts a kept key as whole, so the operator takes the revived disk as current. By the protocol's definition it is not,
since a copy of it has run. So the word is false, and R13 is right to refuse. `callRoll` allows for a second process, but not for a revived host.
Where both signers' disks are gone, the certified slot may survive only with a witness. That is beyond the one loss that Tally promises to bear.

**Operator.** Bring back a disk that signed and run `tally resume` again, or else start a successor. Never override the veto.

**Fix.** In `internal/testing/sim/operator.go`, a revived disk must not count as current in `resume`. Leave the `veto` check as it is.

Seeds (`any`): 52081003, 52420156, 52904487.

## What is left

Kinds 2 to 4 change a fault test, so someone who did not write each change must check that the test is as strict. Then replay all 53,
and run the seeds that the stopped shares never reached. A changed model may give a seed another story, so pin kind 1 in a test of its own first.
