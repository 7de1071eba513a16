# stolen-keys-1: stolen keys forge entries from before the theft

Not fixed. It is [a stated limit](../limits.md#the-last-four-arguments), by choice and not by necessity.

- **Found by** a model's attempt to refute [the limit on stolen keys](../limits.md), which had covered it.
- **Cause.** A voter signs with one key for as long as its generation lasts.
- **A fix** needs keys that evolve, and so a new form of certificate that every verifier must learn.
- **Test.** `TestStolenKeysDeceiveOnlyAVerifierThatKnowsNeitherTheTrueEntryNorTheMembershipsEnd` in `verify` pins the limit from both sides.
