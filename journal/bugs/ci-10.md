# ci-10: two tests of restored voters missed their own case

Both failed in the second run of CI on 317fc84a, after the first had passed. In neither did the voters certify anything.

| test | cause | change |
|---|---|---|
| `TestAResumeNamesTheSuccessorWhileRestoredNotariesHoldBackAVotersFirstWrite` | A voter sends nothing until its notary has recorded its first write, and a restored notary holds back a write that records a loss. The test wants that for b alone. Here the learner's word reached a and c within 60 ms of their start, so all three were silent, and none could count two losses. The old test failed so again among 40 copies on six cores. | The learner is paused until a and c have heard each other. |
| `TestAReplacedNotaryThatHasHeardOfItStopsItsOwnVoter` | A voter can tell that it has gone back only by its own signature. A trace of 80 copies showed runs in which a's notary had learned the handover under the signatures of b and c, and b's under those of a and c. Each voter then looks merely behind. | Both notaries get the same certificate, which has the signature of a or of b. |

No demand of either test has changed. The missing alarm in the first is a fault of the product, and a [known issue](../../docs/known-issues.md#the-log-or-a-node-stops).
