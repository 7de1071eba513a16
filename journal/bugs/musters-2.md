# musters-2: two retired and revoked voters forked the log beside the sitting third

- **Found by** a model tester of the newest fixes of voters.
- **How it showed.** As [herds-3](herds-3.md), with no learner. The third voter still sat, and both could reach it. They gave a receipt for an index at which it held another entry.
- **Cause.** Only learners were asked as a stranger, and the third voter refused the revoked credentials in the handshake.
- **Fix.** A voter asks its two peers as a stranger too, and takes from that only a proof of its own retirement.
- **Test.** `TestASittingVoterProvesToTwoRevokedOnesThatTheyAreRetired` in `internal/ops/operator` failed without the fix. The tester's script passes.
- **Cost.** Two more handshakes at a start, and every 0.7 s while the log stands. The voter does not wait for these beyond its usual 2 s ([herds-4](herds-4.md)).
