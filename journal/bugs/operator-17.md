# operator-17: an old copy of the operator's folder issued an enrolled client's name again

Partly fixed: if neither the folder nor the admin's settings in force know of issuing CAs, `issue` still warns and goes on in two cases.
On the cluster's first day, while no node answers, a copy has the same bytes as the folder of a first install, which must issue before its nodes run.
A host with no admin's settings can never ask. A refusal there would have its operator add `--same-holder` every time, which also turns off the check of the folder's own records.
Nor can a node refuse the certificate later: it is the one that `--same-holder` rightly gives a user who has lost her key.

- **Found by** a model tester of the operator's tools.
- **How it showed.** The newcomer emptied her account.
- **Cause.** `issue` asked the log only if the folder knew of issuing CAs, and the log took a second reservation for a resend.
- **Fix.** `issue` always asks, and logs the name afterwards. A name that the log knows takes `--same-holder`. So does any client's, if the voters issue and the log cannot be asked. `delegate` teaches the admin's settings that they do, and `issue` learns it from those, even if the copy has an old admin of its own. A folder that is over a day old may be such a copy, so it too refuses a client if it asks and gets no answer.
- **Test.** `TestAnOldCopyOfTheFolderIssuesNoNameThatIsInUse`, `TestAFolderThatIsOverADayOldIssuesNoClientWhileNoNodeAnswers` and `TestAnOldCopyOfTheFolderLearnsFromTheAdminsSettingsThatTheVotersIssue` in `internal/node/enrolment`.
- **Cost.** Two entries for each `issue`. After the first day, a new client waits for the log or takes `--same-holder`.
