# remitters-8: one lost pack hid an account's earlier statements

- **Found by** a model tester.
- **Showed** once a pack with one of an account's movements was lost. `tally statement --until` an earlier entry exited 3. A search by time also failed while the archive was away.
- **Cause.** `SeekHistory` ended at the first movement that it could not read on its way back. `firstAt` overshot into the archive, and ended at its first failed probe.
- **Fix.** A seek whose way back is barred goes on forward from the index. A search by time tries the node's first entry before any older one, and steps round a probe that fails.
- **Test.** `TestALostPackHidesNothingBeforeOrAfterIt`, which fails without the fix. The tester's script and its variant pass.
- **Cost.** A search by time takes up to a second longer to fail. A period whose next movement is itself lost still has no statement, since nothing proves where it ends.
