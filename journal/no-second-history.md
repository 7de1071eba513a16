# No second history

## Problem
The first release took any three voters as a quorum, so that a first start or a power cut needed nobody, and `tally vouch` made one
unproven disk count as proven. With no limit on losses, 179 of 3,000 simulator seeds forked or lost a saved entry. Three hosts that were put
back to older copies and rebooted gave receipts on a second history at once.

## What cannot be done
Three voters that lost power, and three that were copied, signed one more receipt and were put back, end in the same state everywhere. Only
stopping, a person, or a fourth voter tells them apart. An exhaustive model of four hosts and two entries confirmed what each alternative leaves:

| option | result |
|---|---|
| keys outside the data folder, or a counter for each epoch | two rollbacks inside one epoch fork |
| an epoch record in the archive | stops retired machines only, and swaps would depend on it |
| learners that resume the cluster by themselves | they trail the receipts. It is the optional timer, with that warning |
| **two proven voters, or an operator's permit** | no fork, also with five hosts or three entries |

## Decisions
- **The permit's id travels in two new message kinds, to named seats only, and the permit is dropped once two named keys are listed.** A permit kept for the
  life of the process would make every later answer unreadable to a voter that goes back to the old build.
- **A mark is bound to its file's change time.** Boot id and inode were not enough, since `cp -a` writes into the same inode. A store through a
  mapping does not move that time, and no call can set it. Also considered: a System V segment, which containers do not share and which leaks, and the bytes past the
  end of a tmpfs file, which no copy sees but which rest on a documented bug. The price is that `chown` or `chmod` of a stopped node's mark counts as a reboot.
- **The veto is judged on the voter, against its origin.** Sending the operator each disk's votes would have needed the journal's format on the wire.
- **The operator's folder knows a disk by the key of the process that it permitted.** A disk id would be copied with the disk. That key is on no earlier copy,
  and stays on the true disk until the generation changes.
- **A mark has a floor.** A start on an empty mount overwrote the mark, so the true folder looked rolled back, and recorded that for good. Erasing the mark would have lost
  the means to tell the true folder from an older copy. The floor follows only the folder that quorums rely on.

## What went wrong on the way
| wrong guess | what showed it | fix |
|---|---|---|
| With the floor, a mistaken start leaves no trace | A scripted story: the healthy voter had proposed a membership with the mistaken processes' keys. Proposals outlive processes, so it won under the permit, and a true disk became a lost one. The test on real processes had passed by luck | a key is asked for only once both proven peers have answered that very process; [a first fix](a-million-seeds.md) left a window |
| Only what a disk held at its start accounts for a certificate | The simulator demands that a true word is never vetoed. In one of 2,000 seeds a restarted voter had learned a decision and signed it, and the other signer was left out | slots that the process has signed count too |
| A voter back on its old host, with its old disk and mark, has recovered once it votes | One stall in 2,000 seeds: the key that its other disk had asked for was listed later, which made a second loss | the simulator's model; the product rightly stopped |
| Dropping a retired voter's batches touches only other lanes | A panic in 5,000 seeds, when a peer had sent a voter its own batch back | a voter's own lane takes nobody's batches |

The roll call narrows a false word and does not close it. In the story of two rolled-back voters, a false word forked the log for as long as they had not met their own signatures and nobody asked the witness.

## What the simulator does not find
It missed two planted bugs in 8,000 seeds: a moved disk that counts as current, and a voter that takes up a copied key. Each needs several rare faults in one order.
Unit tests catch both, and `tally-sim plant` names them. The mark's files and the command's checks are outside the simulator too, so their planted bugs go to tests on real files and processes.
