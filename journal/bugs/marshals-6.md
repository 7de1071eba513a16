# marshals-6: after a replacement, a start waited for a wiped voter's copy

**Found by** a model tester, on real processes. It was the rest of [forks-10](forks-10.md).

**How it showed.** A voter had been replaced at some time. After a power cut that wiped one voter, nothing was saved until that one had copied the log up to the replacement, and status showed `resume_needed`.

**Cause.** The start needs the wiped voter's word. By its own log it had no seat, or other peers. It also learnt of its notary only from that log, unless its settings named one.

**Fix.** A voter that has lost its listed key takes its place in the newest membership that a peer, a notary or a learner proves. Until its log is there it only says how it stands, and stands aside.
One with no notary and no listed key asks its peers for one each second. Status no longer asks for a resume while a voter has yet to learn of its seat.

**Test.** `TestAnUnattendedStartDoesNotWaitForAnEmptyDiskToReachASwap` in `internal/testing/sim` was seen to fail without it, and the simulator's voters now foresee in every run.
On real processes, with 60 MB to copy at 300 KB/s, nothing was saved in 30 s before, and the log went on after 3 and 4 s with the fix: once for a wiped newcomer, and once for a voter whose peers had both been replaced.

**Cost.** A candidate with no notary makes one small call to each voter every second.
