# unchecked-amount: an amount for a missing account was sent with unchecked decimal places

- **Found by** a model tester, by reading.
- **Cause.** A resend must go through although its first try has ended its hold. So any command with `--id` or `--reference` skipped the check when its account or hold was not found. If that was created before the command was judged, `2.5` paid 25 cents.
- **Fix.** Only a command that the log already has, under that id or reference, is sent unchecked.
- **Test.** `TestAnAmountIsNeverTakenForAHundredthOrAHundredTimesItself` demands that nothing is sent. It failed without the fix. The race itself was not staged.
