# ci-5: a test damaged a copy that the log did not use

Fixed. The fault was the tests'.

- **Found by** a model, in a run of the test lane under load.
- **How it showed.** `TestAnAttachmentPastDamageIsNotGivenUp` wanted one attachment given up, and `found` had kept them all.
- **Cause.** A voter's file has a command twice if it was resent, or came with the feed too. The test spoilt only the first copy. If the log used the other, `found` rightly lost nothing.
  With a resend, and only the unused copy spoilt, it fails at will with the same message, and so does `TestASuccessorKeepsWhatASurvivorHoldsPastRecentDamage`. The failed run's files are gone, so that it had two copies is inferred.
- **Fix.** `spoil` damages every copy. The tests that need the damage to lie within the learner's log share `payAndStopTheLearner`, which spoils each copy up to there. No assertion has changed.
- **Cost.** None to the product.
