# executors-1: a successor dropped a signed payment after one flipped bit

**Found by** a model tester, on real processes.

**How it showed.** The survivor's last vote was damaged, and its batch was sound. The successor lacked the payment, which had a receipt.

**Cause.** The journal was kept only if it had a sound vote past the log ([masons-3](masons-3.md)). A first fix made up a vote for batches of one lane. It gave up those of two, in the belief that only the vote had their order.

**Fix.** The journal has that order too: a batch is written when a value first names it, lane by lane. So `found` inherits the batches after the last whole slot as they lie, across any number of lanes, slots and terms, up to the first that follows a lost one.
It still demands `--give-up` for what else the damage may have taken.

**Test.** `TestBatchesOfTwoLanesWhoseVotesAreDamagedAreInherited` in `internal/ops/successor` was seen to fail without the fix. It demands the receipt's own index.

**Cost.** If a leader's proposals overtook each other, and the earlier one's vote is lost, the commands are kept in another order than their receipts show. They lie in the uncertified range, for which `found` says to check each receipt with `tally lookup`.
