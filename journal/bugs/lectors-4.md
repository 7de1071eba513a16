# lectors-4: behind a balancer, readers do not leave a hung learner (open)

- **Found by** a model tester of the fix for [world-report84](world-report84.md).
- **Showed** with one of two learners paused behind HAProxy. Half of all new reads failed after 10 s, and followers ended.
- **Cause.** A silent handshake uses up the read's time, and the reader dials again only from an open connection.
- **Fix.** None was tried. The tester suggests a second dial after the hedge delay.
- **Test.** The expected failure `TestAReaderLeavesAHungLearnerBehindOneAddress`.
