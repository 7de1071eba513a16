# A command of 1 MiB made honest learners call each other liars

**Found by** two model testers at 02f908de, as limits-5 and record-2.

- **How it showed.** A learner that caught up hung up on source after source with "an unexpected mesh.part", and `tally status` raised `learner_lies` for all four honest learners.
- **Cause.** `segments` cuts a long span into parts. If its last entry was large, the loop took every entry, and the certificate came in an empty part. An exact range that ended there was already whole, so that part belonged to no request.
- **Fix.** The last entries always travel with their certificate. A learner also lets such an empty part pass, since its sources may run 02f908de during an upgrade.
- **Tests.** `TestTheCertificateAfterALargeEntryComesInThatEntrysPart` and `TestALearnerTakesTheEmptyLastPartOfAnEarlierBuild`. Both failed without the fix.
