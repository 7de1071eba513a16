# sim-2: a voter was readmitted under a key that it had erased

- **Found by** the simulator, at seed 740098963 of `notarised-sitting`. No release has it: it came with 26207fe4, which let a wiped voter foresee a membership.
- **Showed** as two proven voters that decided slot after slot and certified none, once the third was off. Both said that they were voting.
- **Cause.** A voter that had lost its disk did not yet know that its new key was listed. Another key then replaced that one, with a new address:
  in the seed by a life that a snapshot undid, in the test by a second host. The voter foresaw the last membership, and so passed over the one that listed its key.
  It was therefore not displaced, and asked for the same key again. Its disk had by then erased that key as a replaced one, so it was proven and could sign nothing, until a restart.
- **Fix.** A voter that passes a listing of its own key on the way to a foreseen membership is displaced, as it would be had it foreseen nothing (`internal/consensus/foresee.go`).
  It then starts again with a new key. That only takes a vote away. Every other way past a membership makes a new core, whose start gives up a replaced key.
- **Test,** seen to fail without the fix: `TestAVoterThatForeseesAMembershipDoesNotAskAgainForAKeyThatWasReplaced` in `internal/testing/sim`. The seed passes. It was not played on real processes.
- **Cost.** Such a voter waits the 10 s of any displaced one.
