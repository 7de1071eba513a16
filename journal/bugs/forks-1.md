# forks-1: replaced notaries came back, and the log forked with no operator

**Found by** a model tester of forks and notaries.

**How it showed.** Two notaries were replaced by `tally resume --notary`. All three voters went back to disks from that outage, and the old notaries were switched on. A second history gave receipts.

**Cause.** Two stale notaries outvoted the sound one, which knew only that its own voter had gone back.

**Fix.** Under rules 5 each record keeps its voter's newest certificate. The voter takes that as a witness's: it makes and takes no permit that the disks cannot account for, and asks for no readmission while its log lacks it. `tally resume` asks every notary too, also that of a seat that it leaves out. [forks-2](forks-2.md) stops the unattended start under any rules.
Two memory snapshots with their replaced notaries still go on by themselves. The third voter does not join them, but does not stop them.

**Test.** `TestTheThirdNotaryVetoesWhatTwoReplacedOnesVouchFor` in `internal/ops/operator`, and `TestOneSoundNotaryOutweighsTwoStaleOnes` in `internal/testing/sim`.

**Cost.** A certificate in each request and record, within the same sector and sync. Latency was not measured.
