# mirrors-6: a history failed just after a payment, if the voters had pruned its old entries

**Found by** a model tester of the fixes to the client.

**How it showed.** `tally history` exited 3 while the voters' archive was away, although the learner had the whole log. The fix of [K11](K11.md) had caused it.

**Cause.** A voter had to send the whole page, to confirm only its newest movements.

**Fix.** The voter skips its archive, and the page is filled up with the learner's proved movements.

**Test.** `TestAVoterConfirmsAHistoryWhoseOldEntriesItHasPruned` in `client`.

**Cost.** None.
