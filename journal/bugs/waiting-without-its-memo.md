# connectors-6: a thin learner listed a waiting command without its memo

- **Found by** a model tester.
- **How it showed.** `ListApprovals` gave an empty memo, and the command was approved and booked without it.
- **Cause.** It read the store's record, and did not fetch the attachment as the other reads do.
- **Fix.** It fetches the attachment, and fails if it cannot. A memo that is not UTF-8 was listed with replacement characters, and the members' clients booked it so. The list now also has its bytes, and they send those.
- **Test.** `TestAThinLearnerListsAWaitingCommandWithItsMemo` in `internal/api`, and `TestAnApprovalKeepsAMemoThatIsNoText` in `clients/conformance`.
