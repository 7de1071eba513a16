# operator-1: `rotate-ca begin` from an old copy locked everybody out

- **Found by** a model tester of the operator's tools.
- **How it showed.** The copy made a second "Tally CA 2", which was logged in place of the true one.
- **Cause.** CAs were told apart by their number, and the folder changed before the log was asked.
- **Fix.** A voter refuses a list that lacks a logged root which it has not retired. The commands on the folder compare it with the log first, and refuse an old copy before they make a key.
- **Test.** `TestAnOldCopyOfTheFolderBeginsNoSecondRotation` in `internal/credentials/enrolment`.
- **Cost.** If the only folder with the new root is lost, the older copy issues nothing.
