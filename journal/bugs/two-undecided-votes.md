# two-undecided-votes: `successor found` made the operator guess

- **Found by** the developers of the takeover in two trips, who listed it as `takeover-1`. A model tester showed it on real processes (known-8, cures-8).
- **How it showed.** The log stopped for good during a takeover. `found` took either voter's file alone, and refused both together. Leaving out the wrong one dropped saved entries.
- **Cause.** The leader's vote and a follower's vote for the joint proposal could both be signed undecided, and either could have been certified with the third voter.
- **Fix.** A follower [signs the joint proposal only once it is decided](../signing-only-what-is-held.md). The refusal stays for journals of 02f908de.
- **Test.** `TestASuccessorKeepsTheCertifiedOneOfTwoSurvivorsVotes` was the expected failure, and `TestOfTwoJournalsThatDifferOneLosesAndItIsNeverCertified` has its old form again.
