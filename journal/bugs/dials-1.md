# dials-1: the archive's word against a reverted voter was lost during a slow start

- **Found by** a model tester of the core, with memory snapshots and a full window of ids.
- **How it showed.** A voter that had gone back gave a saved index to another entry, beside a healthy archive that held its later signature.
- **Cause.** The archive was asked once in a standstill, and a voter hears nothing until its core has loaded the ids.
- **Fix.** The node keeps the archive's answer, and repeats it for as long as it is beyond the log, as it does a learner's.
- **Test.** `TestTheArchiveFindsOutAVoterThatGoesBackAndIsSlowToStart`, which failed without the fix. The tester's script passes.
- **Cost.** None known.
