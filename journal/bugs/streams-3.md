# streams-3: behind a handover, a learner could use nothing that a learner of 9bca2f6 held

- **Found by** a model tester of the feed's last fixes.
- **How it showed.** In a rolling upgrade it set its log aside, or stood if the archive was lost too.
- **Cause.** The fix of [leads-1](leads-1.md) dropped a range of a past epoch that came with no proof, and 9bca2f6 sends none.
- **Fix.** The learner asks the source for the proof with an `audit`, which every release answers (`awaitProof`). The range counts as unanswered until then, so a peer has at most four waiting.
  The proof is checked as before, and a range that has none is still dropped.
- **Test.** `TestALearnerAsksForTheProofsThatAnEarlierReleaseDoesNotSend`. The tester's script passes.
- **Cost.** One connection for each such range, since a link has only two audits a second answered. Not measured. No new message.
