# inventory-73: the simulator's fault model was narrowed after failing seeds

A model's review of the tests found two narrowings. A [later one](../second-bug-round.md) found that `settled` took the word of the notary's rules, which are under test.

| what | now |
|---|---|
| `settled`, and each start, took the product's word that a disk had lost nothing under its key | The simulator notes every answer and signature that leaves a voter (`said.go`). A run fails if a voter keeps a key, and its disk lacks one of them. The same account says whether a revert has lost anything. |
| A harmed machine whose notary was emptied counted as losing until it had a new key | Only if it has forgotten something, or its notary's true folder is yet to return. A second loss beside that makes two, after which the log rightly stops. |
| An image's second clock was always set right | Only if no peer had agreed with it. Otherwise it is two clocks that are wrong at a start, which is [inventory-38](inventory-38.md). |

The simulator still asks the notary's rules when a loss is over, and so when the next may come. No check of safety rests on that.

## Seeds that failed meanwhile

All broke liveness in `notarised-sitting`, and each was the simulator's own fault. Each passes with the change beside it, which draws no random number.

| seeds | cause | change |
|---|---|---|
| 100033, 104270 | After a revert that had lost nothing, the operator no longer took a disk for current. That was read in the first trace, and inferred for the second. | The account above |
| 107019 | A voter passed for recovered while its notary was yet to refuse it, and a second lost data | The call in hand and the synced journal count |
| 2000015761 | The same, while its notary ran on the wrong folder | As in the second row above |
| 2000018871 | A candidate went back, was seated, and was refused only after another seat's loss | That counts as a loss in its seat |
| 2100002164 | A revert took a key that its voter had asked for. The proposal won after another seat's loss | The loss lasts until that seat's key changes, as for a revived host |

The last four changes narrow the model again, to what it is meant to be: one seat's loss at a time. `notarised-any` still plays such schedules, and demands one history.

## Fresh seeds

The aim was 100,000 of each model, which takes about six core-hours. Five shared cores allowed these, by `tally-sim run --faults MODEL --first N --seeds M --failures 30`.

| model | commit | first seed | seeds | failed |
|---|---|---|---|---|
| `notarised-sitting` | just before a084cb9a | 200,000 | 20,000 | none |
| `notarised-sitting` | 6fd7e791 | 2,000,000,000 | 30,000 | 2000015761, 2000018871 |
| `notarised-any` | a084cb9a | 2,000,000,000 | 50,000 | none |
| `sitting`, `any` | 1d05a7e0 | 2,000,000,000 | 15,000 each | none |
| `notarised-sitting` | 72ab397f | 2,100,000,000 | 14,000 | 2100002164 |
| `notarised-any` | 72ab397f | 2,100,000,000 | 10,000 | none |

All 21 planted bugs of R16 are caught.

At 903500eb, 10,000 further seeds of each notarised model passed.
