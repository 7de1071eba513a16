# castellans-3: `tally restore` asks retired voters until its timeout

- **Found by** a model tester.
- **Showed** on a stopped learner that knew one sitting voter, which was down for the command's first second. It exited 3, and named only retired addresses.
- **Cause.** Both guards of a restore asked for the newest membership once, and then retried those seats.
- **Fix.** `Operator.FollowSeats` goes on asking while a guard waits, and starts that guard again under any later membership that is proved.
- **Test.** `TestARestoreFollowsAVoterThatMissedItsFirstQuestion`, seen to fail with the further questions taken out. The tester's script passed once.
- **Cost.** One question a second to each known node. A change of membership amid a restore starts the voters' reading, and its timeout, again.
- **Not changed.** `tally release --config` also looks for the seats only once. That can only make it keep a folder.
