# beadles-1: a wiped learner found no voter after all three had moved

- **Found by** a model tester of the fix of [sextons-1](sextons-1.md).
- **How it showed.** The learner asked only the addresses in its genesis and its `peers`, for ever.
- **Cause.** It kept a note of the voters beside its credential, and used that only to ask for trust.
- **Fix.** A learner's feed also asks the voters in that note, while it is of a later epoch than the node's log.
  At first a voter's did too. A retired one then learned of that at once, and `TestACandidateTakesNothingFromTwoRetiredVotersThatGoOnByThemselves` could not set up its fault, so voters were left as they were.
- **Test.** The second half of `TestNodesThatKnowNoVotersAddressFindVotersThatHaveAllMoved` in `internal/credentials/enrolment`. Without the fixes it was seen to fail in its first half. The script that was its expected failure now passes.
- **Cost.** None. A learner that loses both its folders is set up anew, with a sitting voter among its `peers`.
