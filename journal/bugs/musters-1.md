# musters-1: one false answer from a learner's address took over 8 GiB of a voter's memory

Partly fixed: the questions that voters put to every witness are bounded. The older ones, for newer trust, for a certificate, and for the proof of a bar, are not.

- **Found by** a model tester of the newest fixes of voters. The fix of [herds-3](herds-3.md) had made voters ask unprompted.
- **How it showed.** A mock with no credential answered with 16 MiB of `{"proofs":[{},…]}`. With all three voters restarted, a payment got no receipt. With a learner's credential, `Testify` did the same.
- **Cause.** The whole answer was decoded before any of it was checked, and an empty object decodes to a whole proof.
- **Fix.** The stranger's question decodes one certificate, and checks each handover before it decodes the next. The routine `Testify` takes at most 128 KiB.
- **Test.** `TestAFalseHistoryCostsLittleMoreMemoryThanItsBytes` in `internal/net/enrol` failed without the fix. The bound on `Testify` has no test in the project. The tester's scripts pass, with a peak of 0.12 GiB.
- **Cost.** A voter that lacks some hundreds of memberships gets only the stranger's answer, whose certificate is older.
- **What is left.** The other questions need every proof, and there was no time to read those one by one. `TestFalseTrustCostsLittleMoreMemoryThanItsBytes` is expected to fail.
