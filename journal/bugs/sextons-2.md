# sextons-2: a restarted notary overwrote its note of the voters

**Found by** a model tester of the operator's tools.

**How it showed.** After all first voters had been replaced, notaries that were restarted twice heard of no revocation or rotation.

**Cause.** After a start a notary knew only the genesis's membership, and wrote that over its note.

**Fix.** The note names its epoch, and only a later one replaces it. The noted voters are asked first. See also [sextons-1](sextons-1.md).

**Test.** `TestOnlyALaterEpochReplacesANoteOfTheVoters` in `internal/credentials/enrol`, and `TestANotaryFollowsVotersThatHaveAllMovedThroughItsRestarts` in `internal/credentials/enrolment`.

**Cost.** The note has one more line. By reading, e0dc65d7 takes it for an address that cannot be dialled.
