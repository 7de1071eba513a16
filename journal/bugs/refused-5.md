# refused-5: a node that was left behind replaced a successor's seal

**Found by** a model tester.

**How it showed.** In a test: a node of the ancestor saved a pack that the successor had inherited and sealed, and overwrote that seal.

**Cause.** Any seal that a node could not check counted as damage.

**Fix.** An intact seal of an unknown cluster is a conflict, and is never replaced.

**Test.** `TestANodeThatWasLeftBehindReplacesNoSealOfTheSuccessor` in `internal/storage/archive`.

**Cost.** A successor that meets the seal of an earlier, lost one at the same size stops archiving, with an alarm, until that is moved away.
