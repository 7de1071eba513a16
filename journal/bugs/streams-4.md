# streams-4: `snapshot_unjoined` stayed on a learner that then caught up from the log

- **Found by** a model tester of the feed's last fixes.
- **How it showed.** A learner that was current and served went on telling the operator to give up its folder.
- **Cause.** Only a snapshot that joined cleared the alarm.
- **Fix.** It also clears once the log has grown past where the snapshot was refused (`forgetUnjoined`). Another refusal raises it again.
- **Test.** `TestALearnerThatGoesOnFromTheLogStopsAskingForAProof`. The tester's script passes.
- **Cost.** None.
