# anvils-1: two retired voters that lacked some 200 memberships forked the log beside a running learner

- **Found by** a model tester of the core. The first fix of [musters-1](musters-1.md) had caused it.
- **How it showed.** As [dials-2](dials-2.md), after 213 changes of membership, in a cluster that had logged no trust. They gave a receipt for an index at which the learner held another entry.
- **Cause.** A voter dropped a witness's answer of over 128 KiB, and relied on its question as a stranger. That brings memberships only with logged trust.
- **Fix.** The bound is 16 MiB again. A false answer is refused by its count of elements before it is decoded, as clients already do. So is the answer to `Depose`.
- **Test.** `TestAVoterThatLacksHundredsOfMembershipsHearsItsWitness` and `TestAFalseTestimonyCostsLittleMoreMemoryThanItsBytes` in `internal/node` each fail without their half. The tester's script passes.
- **Cost.** A faulty learner can make a voter read 16 MiB for each question. That many bytes hold about 25,000 memberships, and a voter that lacks more hears nothing.
