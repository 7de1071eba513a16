# Clients that shared a trust looked for a fork only through the first of them

- **Found by** a model tester of the callers, as a lead.
- **How it showed.** While the nodes of a process's first reader gave no proofs, a second reader went from one history to a longer other one, and never got `ErrConflict`.
- **Cause.** The cross-check asked only the oldest open reader.
- **Fix.** It asks each in turn, until one has the proofs.
- **Test.** `TestAReaderKeepsEvidenceOfTwoHistories`, which now has such a first reader.
- **Cost.** Each earlier reader whose nodes are silent delays the check by up to 10 s. Calls do not wait for it.
