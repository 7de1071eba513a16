# Testing what a member and an auditor use

A model that had written none of it followed the pages on members, branches and the export, on real processes and a busy host. Each scenario ran once. Its verdicts are model-labelled.
It got no wrong balance, no missed or repeated movement, no double payment and nothing of another owner's.

## Found

- [export-trigger-1](bugs/export-trigger-1.md): triggers and foreign keys did not see earlier rows. With the fix, a catch-up of 36,000 entries took 1.4 s plain, 1.5 s with the trigger and 2.8 s with two foreign keys.
- [branch-listing-1](bugs/branch-listing-1.md): `tally accounts --branch` waited for its timeout.
- The pages did not say that a branch and an owner's export wait for `tally upgrade finish`, or that a branch's refusal goes on to the voters.
  Nor did they say that a transaction which makes indexes on two tables can be ended as a deadlock. The export went on.

## What held

| Scenario | Checked |
|---|---|
| The Java, Python and Node clients paid through about 30 faults: kills and pauses of one or two voters, of the learner and of the branch, a kill of all three, and a swap. They retried refusals with `after`, and dropped the id of half of their 370 unknown outcomes. | The 2,302 booked references were just those with a receipt, each once and at its index. None of the 1,209 that were given up was booked. Their followers, `tally follow` and a branch gave the same 2,460 movements as the histories. Both exports had the ledger's accounts. |
| Those clients through an idle log and a rotation of the CA with rolling restarts, and Node's with a clock 40 s fast | They followed and paid at each step. |
| A branch with a viewer's key was killed, wiped, and had its file flipped, cut short, emptied and overwritten. Then came a rotation of the CA, and revocations. | It refused a read or gave the voters' answer. Another owner and the admin were refused. A replaced key was out after 26 s. |
| Followers of both releases, a branch and two exports ran through an upgrade from 8b2565ed, rolling restarts of an idle log, and pruning while they were away | They had all movements and accounts. Before `upgrade finish` the branch and the owner's export had none, and said why. |
| A successor lost a payment that all had seen | The branch dropped it. Both exports and `tally follow --from` refused to go on. |
| Kills of the export and of PostgreSQL, and indexes made with and without `CONCURRENTLY` during a catch-up | The tables were a prefix of the log each time, and at the end had the ledger's accounts. |

An export whose key is revoked gets nothing more, but goes on trying and says why. No learner or voter lied in these runs.

## Two tests that were missing

`TestNoCommandThatPaysCallsABranch` counts the connections to a listed branch. `TestAFollowerGetsAStateHashOverTheVotersRepeatedOnes` has the voters repeat their hashes.
Two drafts of the second passed without the barrier that it tests: a checkpoint was already on its way, and then it took an earlier barrier for the one that it awaited.
