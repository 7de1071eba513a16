# operator-17: an old copy of the operator's folder issued an enrolled client's name again

- **Found by** a model tester of the operator's tools.
- **How it showed.** The newcomer emptied her account.
- **Cause.** Any certificate from the root was valid, and a folder that cannot ask the log cannot know that a name is in use. An earlier fix made `issue` ask, and guessed where it could not.
- **Fix.** With [the list of keys](../listed-keys.md), a certificate says whether its issuer took the name for unused. If the name is used, such a key is never listed.
- **Test.** `TestAKeyThatAnOldCopyOfTheFolderGivesANameInUseIsNeverValid`, `TestAVoterThatIsBehindTakesNoCommandFromASecondHolderOfAName` and `TestAnOldCopyOfTheFolderIssuesNoNameThatIsInUse` in `internal/credentials/enrolment`. The expected failure demanded that `issue` refuse, which it cannot tell from a first install. These demand that the key never work.
- **Cost.** An entry for each new key. Until the keys are listed, a new client waits for the log or takes `--same-holder`.
