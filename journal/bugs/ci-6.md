# ci-6: tests that could miss their own case

A model ran CI's tests again and again on an overloaded host, and traced these. Each fault was the test's. No assertion changed, and another model [reviewed the changes](../review-of-changed-tests.md).

| test | cause | mend |
|---|---|---|
| `TestARotationWaitsForANodeThatCannotWriteItsRenewal` | If the voter renewed again before the test ended, its orderly stop rightly reported the file that it could not write. | It is killed at the end, as in the sibling test. |
| `TestAStatementSavesNoneOfANodesWord` | By its message, the node's index was that of its state hash. The invented account was then impossible, and rightly refused. | It waits until the lie can be told. |
| The tests that use `attestInsideABlock` | A voter's own entry made a third block, and the test passed on only two. | It joins all that the learner lacks. |
| `TestLearnersThatIgnoreSignaturesFailALie` | A renamed call left its bug unplanted. | It plants it again, and fails at once if the source no longer fits. |
| `TestEveryLieAboutTheLedgerIsRefused` | Its lying node stopped serving after two minutes, the bound on one wait, and the whole test took longer under the race detector. With one second in its place the message is the same. | That node serves until the test ends. Each call keeps its bound. |
