# upgrade-slow-notary: `tally upgrade finish` took a slow notary for a silent one

- **Found by** CI on a busy host, in `TestAnUpgradeIsNotFinishedBesideANotaryThatGivesNoVeto`. A model traced it by reading.
- **Showed** as "it does not answer" for an old notary that ran. `--leave-learners` may leave a silent notary behind, and not one that is known to be old, so the check could also have passed wrongly.
- **Cause.** A survey waits only 500 ms for a notary of which its voter complains, so that a dead host holds up no status. A voter also complains when an old notary refuses a call of a newer format.
- **Fix.** The upgrade's plan asks each notary that the survey did not hear, with the time that any node gets.
- **Cost.** A notary whose host is dead holds up each plan for up to 10 s more.
- **Test.** `TestAnUpgradeHearsOutANotaryOfWhichItsVoterComplains`, on the simulated clock, fails without the fix. The test that found it is unchanged.
