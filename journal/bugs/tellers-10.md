# tellers-10: no credential could have the `+` that the manual describes

- **Found by** a model tester of the ledger's commands.
- **How it showed.** `issue` and `invite` called `alice+payroll` an invalid name.
- **Cause.** The ledger and the API went by owners, and the rule for names had never followed.
- **Fix.** A client's name may have a label, under rules 5, since nodes of earlier releases refuse such a certificate. It takes the root key, and so does its owner's plain name afterwards. Otherwise an admin could reach anybody's accounts.
  This follows [work that was set aside](../set-aside.md).
- **Test.** `TestANameWithAPlusActsForItsOwnerAndTakesTheRootKey` in `internal/credentials/enrolment`, seen to fail without the fix and pass with it, and `TestNoNameHasAPlusWhileEarlierReleasesMayRun`.
- **Cost.** Revoking `alice` leaves `alice+payroll` valid.
