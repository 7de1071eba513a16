# doorkeepers-2: a read-only node that was down at the end of a rotation did not start again

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** It had renewed in memory, so `rotate-ca finish` passed it. From its second start on it exited. This was the rest of [vergers-4](vergers-4.md).
- **Cause.** Only a user could start with a retired root's certificate and have it renewed.
- **Fix.** So can a node. The voters still renew only a listed key that went through the rotation.
- **Test.** `TestANodeThatCannotWriteItsRenewalStartsAfterARotationThatItMissed` in `internal/credentials/enrolment`, seen to fail without the fix and pass with it.
- **Cost.** A node whose key did not go through it runs and is refused, where it used to exit.
