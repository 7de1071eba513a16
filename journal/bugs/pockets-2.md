# pockets-2: a learner that had been invited again was refused as a successor's source

- **Found by** a model tester of the last fixes to bulk files, the client and revocations.
- **How it showed.** `successor found` called a serving learner revoked, since its name had been revoked before it joined again.
- **Cause.** It judged a name by the certificates that the folder had issued. The fix of wardens-1 made the folder learn that those were revoked.
- **Fix.** The fence file carries the node's certificate. A name is not taken for revoked if no revocation covers that.
- **Test.** `TestALearnerThatWasInvitedAgainCanBeTheSource`, which also sees the old holder refused.
- **Cost.** One more field, `credential`, in the fence file. A file without it is judged as before.
