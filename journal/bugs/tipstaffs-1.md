# tipstaffs-1: a wiped voter whose notary was gone could be given no other

**Found by** a model tester of the fix of [tylers-1](tylers-1.md).

**How it showed.** `tally notary replace` ended with "has yet to reach the upgrade in the log". With a peer rebooted too, the log stood.

**Cause.** The command waited for the voter to copy the log, and the voter copies nothing while it waits for its notary.

**Fix.** Only a voter's first notary waits for the upgrade, in the command and in the voter.

**Test.** The wiped voter's case of `TestALostNotaryAndAnotherVotersPowerCut` in `internal/ops/operator`. It was not run without the fix. The tester's script failed before, and passes now in both forms.

**Cost.** None.
