# forks-1: replaced notaries came back, and the log forked with no operator

**Found by** a model tester of forks and notaries.

**How it showed.** Two notaries were replaced by `tally resume --notary`. All three voters went back to disks from that outage, and the old notaries were switched on. A second history gave receipts.

**Cause.** Two stale notaries outvoted the sound one, which knew only that its own voter had gone back.

**Fix.** Each record keeps its voter's newest certificate. That lies where the fifth release has padding, so it holds before `tally upgrade finish` too, and a notary can still go back. The voter takes that as a witness's: it makes and takes no permit that the disks cannot account for, and asks for no readmission while its log lacks it. `tally resume` asks every notary too, also that of a seat that it leaves out. [forks-2](forks-2.md) stops the unattended start under any rules.
[inventory-28](inventory-28.md) has the same for memory snapshots.

**Test.** `TestTheThirdNotaryVetoesWhatTwoReplacedOnesVouchFor` and `TestTheThirdNotaryVetoesBeforeAnUpgradeIsFinished` in `internal/ops/operator`, and `TestOneSoundNotaryOutweighsTwoStaleOnes` in `internal/testing/sim`.

**Cost.** A certificate in each request and record, within the same sector and sync. Latency was not measured.
