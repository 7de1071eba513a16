# design-2: after an adoption, new voters were seated with a wrong state

- **Found by** a model tester of the design.
- **How it showed.** `tally replace` exited 0 and the newcomer then halted. Two newcomers outvoted the one right voter, and a proved result changed.
- **Cause.** A newcomer replays from index 0, which cannot give an adopted state, and it counted as ready before it had compared any hash.
- **Fix.** The rule of [design-1](design-1.md). `tally replace` also waits until the candidate has matched the voters' hash, and stops with nothing changed if it has another. Such a node still needs `tally state adopt`, as the refusal and the docs say. Taking a peer's state by itself would hide a wrong build.
- **Test.** `TestACandidateWhoseReplayDiffersGetsNoSeatUntilItHasAdoptedTheState` in `server`, and `TestNewVotersWithAnotherStateClaimNothing`.
- **Cost.** A replacement may wait one checkpoint longer.
