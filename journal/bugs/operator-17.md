# operator-17: an old copy of the operator's folder issued an enrolled client's name again

Partly fixed: if no node answers, and neither the folder nor the admin's settings in force know of issuing CAs, `issue` warns and goes on.
No fix is possible there. A copy that was made after `tally init` has the same bytes as the folder of a first install, silence is the same in both, and the first runbook must issue.
Nor can a node refuse the certificate later: it is the one that `--same-holder` rightly gives a user who has lost her key.

- **Found by** a model tester of the operator's tools.
- **How it showed.** The newcomer emptied her account.
- **Cause.** `issue` asked the log only if the folder knew of issuing CAs, and the log took a second reservation for a resend.
- **Fix.** `issue` always asks, and logs the name afterwards. A name that the log knows takes `--same-holder`. So does any client's, if the voters issue and the log cannot be asked. `delegate` teaches the admin's settings that they do, and `issue` learns it from those, even if the copy has an old admin of its own.
- **Test.** `TestAnOldCopyOfTheFolderIssuesNoNameThatIsInUse` and `TestAnOldCopyOfTheFolderLearnsFromTheAdminsSettingsThatTheVotersIssue` in `internal/node/enrolment`.
- **Cost.** Two entries for each `issue`.
