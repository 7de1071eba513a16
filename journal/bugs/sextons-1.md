# sextons-1: notaries never learned that a voter had moved

**Found by** a model tester of the operator's tools.

**How it showed.** After all three voters had moved, one at a time, no notary heard of a revocation. Where the voters issue certificates, the next power cut stopped the log: each notary refused its voter, and had nobody to ask for the proof of its row.

**Cause.** Handovers came only with proofs of trust, and those only when the trust had changed.

**Fix.** A node says which epoch it has (`have_epoch`), and gets the handovers whenever there is a later one. It checks them from the genesis. Also, three silent hosts used up the three seconds that a proof may take, so the delay before the next address is asked now shrinks to fit.

A node that was off while all three moved, or had lost its notes, still had nobody to ask. So a voter whose certificate is refused now shows that node the handovers, which prove themselves.
`TestNodesThatKnowNoVotersAddressFindVotersThatHaveAllMoved` was seen to fail without that and pass with it.

**Test.** `TestANotaryFollowsVotersThatHaveAllMovedThroughItsRestarts` in `internal/credentials/enrolment`, and `TestSilentHostsDoNotUseUpTheTimeForAProof` in `internal/credentials/enrol`.

**Cost.** A notary fetches all handovers once in each epoch. Voters of e0dc65d7 ignore the new field.
