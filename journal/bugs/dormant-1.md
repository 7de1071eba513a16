# dormant-1: following a dormant account needed the archive

- **Found by** a model tester of the client's fixes.
- **How it showed.** With the archive away, `tally follow` exited 3 when an account moved whose previous movement had been pruned. So did the third release.
- **Cause.** A statement began with the movement before its range, and a stream is made of statements.
- **Fix.** A movement's proved line gives the balance and the link before it. So a stream, and a statement that is not saved with proofs, may begin with it. A node ends a `hurry` page there if it has pruned the entry before. Earlier clients ask for that entry next, as after any short page.
  A saved statement still holds the earlier movement, which released verifiers require. One with no movement takes its held amount from it. Both read the archive.
- **Test.** `TestADormantAccountIsFollowedWhileTheArchiveIsAway` in `internal/api`.
- **Cost.** One or two more reads of a page for those two kinds of statement, and for earlier clients. Not measured. Both the node and the client need the fix.
