# musters-1: one false answer from a learner's address took over 8 GiB of a voter's memory

- **Found by** a model tester of the newest fixes of voters. The fix of [herds-3](herds-3.md) had made voters ask unprompted.
- **How it showed.** A mock with no credential answered with 16 MiB of `{"proofs":[{},…]}`. With all three voters restarted, a payment got no receipt. With a learner's credential, `Testify` did the same.
- **Cause.** The whole answer was decoded before any of it was checked, and an empty object decodes to a whole proof.
- **Fix.** The stranger's question decodes one certificate, and checks some handovers before it decodes more. An answer to `Testify` is refused by its count of elements. A bound on its bytes came first, and caused [anvils-1](anvils-1.md).
- **Test.** `TestAFalseHistoryCostsLittleMoreMemoryThanItsBytes` in `internal/credentials/enrol` failed without the fix. So did `TestAFalseTestimonyCostsLittleMoreMemoryThanItsBytes` in `internal/node`. The tester's scripts pass, with a peak of 0.12 GiB under that first bound.
- **The older questions,** for newer trust, for a certificate and for the proof of a listing, were fixed later. Their answers now pass `jsonframe.Unmarshal`, the check that a snapshot's offer had: each element of a list must be about as long as a true one.
  `TestFalseTrustCostsLittleMoreMemoryThanItsBytes` failed without it, at up to 1,157 times the answer's size. That is a mock over TLS; the tester's scripts were not run again. The operator's calls about credentials and upgrades now count their answers' elements too, with no test of their own.
- **Cost.** Such an answer is read twice. A later release must not add a list of elements under 32 bytes to it.
- **Left as it is.** `tally state adopt` decodes whole what the node that the operator chose sends.
