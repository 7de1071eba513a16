# design-10: a full learner that adopted a thin one's state lacked attachments

- **Found by** a model tester of the design.
- **How it showed.** An audit of its folder found attachments held only as hashes.
- **Cause.** Only a voter was refused, and by the giver.
- **Fix.** The taker refuses thin entries unless it is thin itself.
- **Test.** `TestAFullLearnerTakesNoEntriesFromAThinOne` in `server`.
- **Cost.** None.
