# locksmiths-3: a host that was restored from before a renewal never rejoined

- **Found by** a model tester of [the list of keys](../listed-keys.md), before its release.
- **How it showed.** After a rotation or a second `delegate`, a restored voter and learner stayed out.
- **Cause.** Every renewal ended the key in the copy.
- **Fix.** A node keeps its key when it renews by itself, except in a rotation of the CA.
- **What is left.** A copy from before a rotation, or before the operator's `renew`, needs a new credential. It has the same bytes as the stolen copy that those acts are meant to end.
- **Test.** `TestAVoterFromBeforeARoutineRenewalRejoinsByItself` in `internal/credentials/enrolment`.
- **Cost.** A node's stolen key outlasts its yearly renewal.
