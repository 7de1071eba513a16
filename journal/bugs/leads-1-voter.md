# leads-1-voter: a voter that was catching up took false entries on two retired keys

- **Found by** the model that fixed [leads-1](leads-1.md) for learners, by reading.
- **How it showed.** Two replaced voters came back from snapshots of their memory, at the genesis's addresses, and went on by themselves. A new candidate followed their history, though its `--peer` was a sitting voter.
- **Cause.** A voter took handovers only from its log, and its log from whichever source answered first.
- **Fix.** A voter whose log ends over 3 s ago asks every source for its handovers while it searches (`internal/feed/mesh/inquiry.go`). A block of an epoch that is over then needs a seated source or a proof, and a snapshot the newest membership.
  A block must satisfy every node's handovers, so a thief's own can stop the voter while that thief is in reach, but hide no true ones. A node's word lapses once it no longer answers. A source that can prove nothing is left out, or it would bar the way to a snapshot.
- **Outside the promises, as before.** No honest node answers within the wait; the voter's clock is so far behind that its log looks recent; a successor's inherited log, which only its genesis checks;
  and a thief who plays two voters on the voter links of one whose old log still seats them. None of these was tried.
- **Tests.** `TestACandidateTakesNothingFromTwoRetiredVotersThatGoOnByThemselves` on processes, and `TestAVoterThatCatchesUpTakesNothingFromRetiredKeys`. Both failed without the fix.
- **Cost.** No new message. A silent source delays a returning voter's catch-up by up to 1 s, or 5 s if its log is empty. Each block of a past epoch from a learner takes a connection for its proof, so a wiped voter may take more from the voters. Speed not measured.
