# heirs-2: `found` could not carry the archive if 256 MiB lay between two certificates

**Found by** a model tester of the successor's fixes.

**How it showed.** With 300 MB of documents between two seals, and a thin learner's file, `found` failed, and advised giving the archive up.

**Cause.** Before the last certificate that a survivor holds, or the last handover, a block could end only at an old certificate.

**Fix.** The founding's keys certify a block there too, after 32 MiB. The verifier takes a carried era's certificate for a block that starts before that era. That adds no trust: the genesis lists those eras, and fixes the root at their end.
Starting the carried era earlier lost, because it would shift the epochs of the handovers after it.

**Test.** `TestCarriedBlocksStaySmallWhereOldCertificatesAreFarApart`, with a handover in place of the thin learner.

**Cost.** Format: a learner of 9bca2f6 cannot copy such a block, as it could not copy the ones cut at seals, which these replace. Clients are not affected.
