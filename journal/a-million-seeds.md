# What a million seeds found

At commit 7387262 the simulator ran 1,020,850 seeds of `any` and 921,759 of `sitting`. No seed forked. 50 seeds of `sitting` broke `liveness`, and 3 of `any` broke `veto`.
Each share of the seeds had stopped at its first failure, so those are not rates.

| kind | seeds | at fault | mended by |
|---|---|---|---|
| 1. A key made on an empty mount is listed | 28 | the product | the process that wants a key judges whether to ask |
| 2. Only a candidate holds the newest certificate | 3 | the product | the candidate introduces itself |
| 3. Nobody holds the newest certificate | 14 | the simulator's operator | it goes by what the machines know |
| 4. A candidate is put back on its old host before its swap | 5 | the fault model | that counts as a loss in the seat |
| 5. A copy of a revived disk has signed | 3 | the `veto` check | it leaves out that one certificate |

## How the causes were proved

A change to the core gives every seed another story, so a seed that passes afterwards proves nothing. Each cause was therefore tested on the failing commit,
with one change that draws no random number before the point in question, or with a probe that changes nothing.

| kind | experiment | result |
|---|---|---|
| 1 | Report a membership that lists a key of a discarded empty folder | In 28 of 28 |
| 2 | The operator of kind 3; then also introductions, once the faults have ended | 3 of 3 still stall; then 3 of 3 recover with no permit |
| 3 | Ask every voter, candidate and learner for its epoch; let the operator go by that | Nobody has the newest in 14 of 14, and one permit recovers each |
| 4 | Report a swap that seats a key which a revival discarded, and the seat that the model takes as the losing one | In 5 of 5, and it is always another seat |
| 5 | Note which tails a disk signed on its other host before the old one was revived | The vetoing certificate is one of them in 3 of 3 |

All 53 seeds pass now. Kinds 1 and 2 are pinned by tests that depend on no seed.

## 1. A key made on an empty mount is listed

Two voters went down together, and one was back on an empty folder within 300 ms. The third still had a recent status of the other, counted two proven voters,
and proposed the empty folder's key. A proposal outlives its process, so it won after the true disks were back. That seat's true disk then rightly counted as lost,
and a mistake that had lost nothing had used up the one loss that the cluster can bear. The same happened with one mistaken start, if the second voter came back just after it had ended.

Only the last option was built. The others fell to a counterexample on paper.

| option | verdict |
|---|---|
| The proposer counts only statuses that arrived after the request | One of a dead process can arrive late. |
| The proposer challenges the third voter | That shows the third voter alive after the request, but not the requester alive after that, so the second story stays. A second challenge closes it, at two round trips for each readmission and some state for each seat. |
| The true disk takes over a key that never voted, on the word of the mark | A reboot erases the mark, and a mount is often mended by one. |
| The new key confirms its listing in a second slot | The second proposal outlives its process just as the first did. |
| **The requester asks only while both proven peers echo its own random id** | Every status already carries that echo, the second release's too. It needs no new message or state, and catching up takes longer than the round trip. |

Until then its status names a generation that no seat has, which every build takes as void. The proposer's check is gone.
The stories `mounts_forgotten_together` and `a_mistaken_start_ends` failed before the change.

**What is left cannot be avoided.** A process that both proven peers have answered is, to everybody, a wiped voter, and that must be readmitted with no operator.
`mounts_forgotten_in_turn` shows that `tally resume` is still enough after one such start, and that two which were both readmitted must be undone one at a time.

**The price.** A voter that is cut off from one peer is not readmitted until that link heals; the other two are a quorum meanwhile. And a voter of the second release
can no longer readmit two upgraded ones by its rule of all three. That rule is the one that forked, so the runbook upgrades the third and resumes.

## 2. Only a candidate holds the newest certificate

One voter formed the certificate that readmitted another, passed it to a candidate, and lost it. Two sitting voters were then unproven, and knew no address of the candidate.
We had [decided](a-laggards-source.md) that voters never need such a certificate, since they can decide the slot again. That takes a quorum, and this certificate was what would have made one.

A follower with the voter role that gets nothing from a source which is behind it now sends that source its address. The address is good for one search, so a dead
candidate slows nobody. Learners do not introduce themselves: a voter waits for whatever it tries, and a thousand of them may lie. If a learner alone holds the certificate,
status shows two unproven voters, and `tally resume` is the documented step.

## 3 to 5. The simulator asked too much

- **3.** After the faults its operator gives no permit while two voters are proven, so that it cannot hide a failed readmission. It counted them in the newest membership ever certified.
  With that certificate wiped, the surviving signer cannot know that the slot was decided, and R10 needs a permit. The first proposal was to count only voters that had reached
  the membership themselves. That would have hidden kind 2.
- **4.** A wiped candidate's pending swap already counted as a loss in its seat, and a revived one's did not. With another seat's loss that makes two, where stopping is right. `any` still plays it.
- **5.** A disk moves to another host, signs a decided slot there, and comes back as it was, proven by its old mark. It has forgotten no answer, so a permit is safe. But a copy of it has run,
  so the operator's word is false, and a witness may veto it. The first proposal was to give no permit then. The product would give one if no witness objected, so the simulator still does, and checks it for forks.

## Fresh seeds

`tally-sim run --faults MODEL --first N --seeds 1000000 --failures 1000000` goes on past any failure. A million takes six to eight core-hours on a busy machine.

No seed of these failed. Hedging and leading changed between the commits, so no one commit has had a million.

| commit | `sitting` | `any` |
|---|---|---|
| 593f0fa | 100,000 | 100,000 |
| f30bffb | 20,000 | 20,000 |
| 2b48c73 | 90,000 | 120,000 |
| ff843ae | 333,000 | 319,000 |
| 65f2730 | 150,000 | 145,000 |
| 4ae0428 | 332,000 | 457,000 |
| in all | 1,025,000 | 1,161,000 |

At the earlier rate of one in 18,000, `sitting` would have failed about 55 times. `any` had failed three times in a million, so its count says less.
At 9502ec8 one run of `tally-sim plant` caught all 58 planted bugs.

## A seed that never ends
`tally-sim replay --faults notarised-sitting --seed 730034295` breaks liveness. Voter c's memory is put back to before the first certificate, its notary is restored, and it is killed.
After the second membership all three voters are proven, and decide and sign the same chain, but none ever makes a certificate. No fork shows.
The uncertified chain grows and each event walks it, so the run did not reach its limit of ten simulated seconds in half an hour, and the batch of 100,000 seeds gave no verdict.
We first took it for a slow machine, and then suspected the bound on waiting signatures, which is far too large to matter.
The three sign different tails for that chain, of 23, 25 and 26 entries. A cut names batches by their numbers, and a reverted voter fills the same numbers again.
With two versions, two voters still agree. With three mixtures of old and new batches no two do, and nothing makes one give way.
The likely cure was for a cut to name its batches' contents, which it does under rules 6. That seed now tells another story, so its passing proves nothing. [Later runs](soak-of-version-6.md) have met no such seed.
