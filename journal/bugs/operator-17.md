# operator-17: an old copy of the operator's folder issued an enrolled client's name again

Partly fixed: if no node answers and the folder knows of no issuing CAs, `issue` warns and goes on. That is also how a cluster looks before its first start.

- **Found by** a model tester of the operator's tools.
- **How it showed.** The newcomer emptied her account.
- **Cause.** `issue` asked the log only if the folder knew of issuing CAs, and the log took a second reservation for a resend.
- **Fix.** `issue` always asks, and logs the name afterwards. A name that the log knows takes `--same-holder`. So does any client's, if the voters issue and the log cannot be asked.
- **Test.** `TestAnOldCopyOfTheFolderIssuesNoNameThatIsInUse` in `internal/node/enrolment`.
- **Cost.** Two entries for each `issue`.
