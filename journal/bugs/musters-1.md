# musters-1: one false answer from a learner's address took over 8 GiB of a voter's memory

Partly fixed: the questions that voters put to every witness are bounded. The older ones, for newer trust, for a certificate, and for the proof of a bar, are not.

- **Found by** a model tester of the newest fixes of voters. The fix of [herds-3](herds-3.md) had made voters ask unprompted.
- **How it showed.** A mock with no credential answered with 16 MiB of `{"proofs":[{},…]}`. With all three voters restarted, a payment got no receipt. With a learner's credential, `Testify` did the same.
- **Cause.** The whole answer was decoded before any of it was checked, and an empty object decodes to a whole proof.
- **Fix.** The stranger's question decodes one certificate, and checks some handovers before it decodes more. An answer to `Testify` is refused by its count of elements. A bound on its bytes came first, and caused [anvils-1](anvils-1.md).
- **Test.** `TestAFalseHistoryCostsLittleMoreMemoryThanItsBytes` in `internal/net/enrol` failed without the fix. So did `TestAFalseTestimonyCostsLittleMoreMemoryThanItsBytes` in `internal/node`. The tester's scripts pass, with a peak of 0.12 GiB under that first bound.
- **Cost.** None is known.
- **What is left.** The other questions need every proof, and there was no time to read those one by one. `TestFalseTrustCostsLittleMoreMemoryThanItsBytes` is expected to fail.
