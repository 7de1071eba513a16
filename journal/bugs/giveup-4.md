# giveup-4: a wiped voter was ready while another had a last copy in `set-aside/`

Under rules 1 this is still so (cellars-8).

**Found by** a model, as a lead that it had not checked. A model fixer of storage showed it on real processes.

**How it showed.** A voter took a snapshot, and set the first pack aside. The archive lost that pack, and it was given up while that voter could not save. Another voter was wiped, and became ready,
so the next wipe could have taken the last copy.

**Cause.** A wiped voter looked in the archive only for what follows the start of the others' logs.

**Fix.** Each voter logs the whole packs that it has set aside, as the fact `set-aside/SEAT`, in the same entry as its new start. A wiped voter looks for those too.

**Test.** `TestAWipedVoterWaitsForAGivenUpPackThatAnotherHasSetAside` in `internal/testing/oldcluster`, and `TestAWipedVoterWaitsForWhatAnotherHasSetAside` in `internal/storage/store`.

**Cost.** A voter lists its own `set-aside/` four times a second. If it cannot save such a pack, a wiped voter is not ready until the folder is moved, as `archive_incomplete` advises. Not measured.
