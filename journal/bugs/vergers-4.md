# vergers-4: after a rotation, no node with a read-only credential started again

- **Found by** a model tester of credentials.
- **How it showed.** Each node's `credential.pem` was mounted read-only. `rotate-ca finish` exited 0, and at the next restart every node exited, since its certificate's root was retired.
- **Cause.** `finish` went by the certificates that nodes show, and those were only in memory.
- **Fix.** A node's status has the certificate in its file if it could not write its renewal, and `finish` judges that one.
- **Test.** `TestARotationWaitsForANodeThatCannotWriteItsRenewal` in `internal/credentials/enrolment`, seen to fail without the fix and pass with it. The tester's script passes.
- **Cost.** One more survey of the nodes in each look.
