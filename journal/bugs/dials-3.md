# dials-3: `tally replace` took an empty candidate's word for who held the seat

- **Found by** a model tester of the core, under random faults.
- **How it showed.** Begun while the voters restarted, it failed with "seat c went from c to d meanwhile", though nothing had changed.
- **Cause.** With no voter in reach, the first look had only the candidate's genesis. The outgoing voter and the state hash to wait for were taken from that.
- **Fix.** The first look waits until a voter that must stay is voting.
- **Test.** `TestAReplacementThatBeginsWhileTheVotersAreDownTakesNoCandidatesWordForTheSeats`, which failed without the fix. The tester's script passes.
- **Cost.** None: the swap needs both of them anyway.
