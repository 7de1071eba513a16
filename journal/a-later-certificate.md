# When a learner may give a later certificate

**The problem.** The checker's `fitsIndex` first demanded, of every read of the log, a certificate of exactly the verified index. The fix of [ushers-2](bugs/ushers-2.md) loosened it:
a learner could give a later one that was half a second old. A [review](second-bug-round.md) objected that nothing checked whether that learner was cut off.

**The strict rule was put back and run,** on seeds 21 and 22 on three busy cores. It failed 555 of 38,849 answers. All were true, and all were of learners whose confirmed state ended inside a block.

| Way to meet the strict rule | Why not |
|---|---|
| Answer at the block's start or end | The node's one index would then go back, before or after a balance ([inventory-47](bugs/inventory-47.md)). |
| Refuse those reads | That is ushers-2: a learner that is cut off refuses its whole log. The API's page promises the answer, and released nodes give it. |
| Send each attestation with a certificate of its size | A state hash also confirms a state, and it stands at a checkpoint, for which no certificate need exist. So this would leave refusals, for a new message. Not built. |

So the strict rule is wrong for a product that keeps those two promises. **The excuse is now checked** against the learner's other answers:

- The certificate must be the nearest that this learner ever shows at or past the index. Before, only one of exactly that index counted against it.
- No answer of that learner may reach the block before its attestation was overdue. One that does proves that the learner was not cut off.

The 555 answers pass both. `TestALaterCertificateIsExcusedOnlyIfTheLearnersOtherAnswersBearItOut` plants a breach of each.
Asking the schedule whether a fault stood at the time was not chosen: one nearly always does, and a starved machine cuts a learner off with none.
