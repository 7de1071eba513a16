# crypts-5: objects that were put back after a give-up made a later head look false

**Found by** a model tester of the changes to storage and the archive.

**How it showed.** The audit said "tampered with", and a learner that may only read stopped pruning at that head.

**Cause.** A head written after a give-up starts from a stand-in for the lost summary. The audit and the comparison built it from the true one, and wanted equal bytes.

**Fix.** Both also accept the one stand-in that the true summary yields.

**Test.** `TestAHeadWrittenAfterAGiveUpStaysSoundOnceTheObjectsAreBack` in `internal/storage/archive`.

**Cost.** One listing for each step of saving or comparing.
