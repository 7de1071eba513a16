# vergers-1: the first list of keys put a superseded key after the one in use

- **Found by** a model tester of the upgrade, before its release.
- **How it showed.** A key was renewed in the folder and then by the voters, under the fifth release. After `upgrade finish`, `rotate-ca finish` said that no node had renewed, and one use of a user's old copy ended her current key.
- **Cause.** A key's renewal ends the keys before it in its row. The first list put the folder's records behind the keys that the log already had, whichever was older.
- **Fix.** The command sends every kept key in the order of its issue, and the voter arranges each row so. Keys of other copies of the folder count as the newest.
- **Test.** `TestTheFirstListPutsARenewedKeyBeforeItsRenewal` in `internal/credentials/enrolment`, seen to fail without the fix and pass with it. The tester's script passes.
- **Cost.** None known.
