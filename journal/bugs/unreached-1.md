# unreached-1: with no voter in reach, a read failed at a hidden entry

Partly fixed: an expiry and a result past the last state hash now need no voter. Another name's legs need two. See [believing an answer](../believing-an-answer.md#hidden-entries).

- **Found by** a model tester of the fixes to the client, as what was left of [readers-2](readers-2.md).
- **How it showed.** `BalanceAt` gave `ErrUnavailable` if the movement before or after its place was hidden. So did a statement or a stream that began just after one.
- **Cause.** Every hidden entry of a page was put to a voter, also one that was read only for its balance, which a state hash proves.
- **Fix.** Only a hidden entry within the statement's range needs a voter.
- **Test.** `TestAHiddenEntryThatIsNotShownNeedsNoVoter`.
- **Cost.** None.
- **What is left.** No hash says that an entry is of a kind that its account's owner may not see. Without a voter, a true hidden entry and a payment whose memo a learner withholds are the same bytes
  ([money-2](money-2.md)), so the client refuses. The reader role can read the entry, and needs no voter ([porters-3](porters-3.md)). For others a proof would need the kind in each line, which is a new format and covers no entry that exists. `--stale` and `Config.Unconfirmed` take the learner's word, and say so.
