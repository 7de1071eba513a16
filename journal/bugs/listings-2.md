# listings-2: a proved list was older than an earlier answer of its node

- **Found by** a model that reviewed the merge of the set-aside work. No release has it.
- **How it showed.** After a balance that showed a payment, `tally accounts --stale` at the same node lacked it, and stated a lower verified index. That breaks P3.
- **Cause.** A proved page took the newest state hash, and stated its index as the node's.
- **Fix.** A proved page states the node's own index beside its `state`, as a proved balance does. The Go client asks for `wait` on a list's first page, so that state covers all that the node has shown. Its look-ups of assets and slots, which never change, do not wait.
  Honest nodes now take a second, so a learner that was caught leaving out an account is not asked again in that read.
- **Test.** `TestAListIsNeverOlderThanAnEarlierAnswerOfItsNode` and `TestALearnerCannotDropOrAddAnAccount` in `client`.
- **What is left.** A node that is cut off lists nothing, even with `--stale`. Later pages of one list keep the index of the first.
