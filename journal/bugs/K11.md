# K11: several answers were one node's word

Fixed: every read is now proved, agreed by two voters, or refused. See [believing an answer](../believing-an-answer.md). The rest of this file is about the first, partial fix.

- **Found by** a model tester of the known faults and the runbooks, in the docs.
- **How it showed.** A mock learner passed a barrier honestly, and then gave a false mandate, a false credit limit, or an account as it was before the last payment. It could also change the result from `Entry`,
  and deny an account to a reader that held its receipt. [money-6](money-6.md) has the first part of the fix.
- **Cause.** A barrier proves that the log has reached an index, and nothing about the state there. A state hash proves no query, and nothing of the last second.
- **Fix.** Behind a barrier, a query's answer is a voter's, and a balance or a page of history is held to a voter's. `Entry` holds its result to a state hash, or to a voter while there is none,
  and so does `Lookup` for the result of a facts entry. A voter checks a "not found" under any freshness, and behind a barrier the read fails if none answers. The command reads behind a barrier by default.
- **Test.** `TestALearnerForgesNothingBehindABarrier`, `TestALearnerCannotLeaveOutTheNewestPaymentBehindABarrier`, `TestALearnerCannotDenyWhatAReceiptHasShown`,
  `TestAnAnswerSaysWhoseWordItRestsOn`, `TestOnlyASeatedVoterSaysThatAnIDHasExpired`, and `TestNoChangeToAnAnswerGetsPastTheReader`, which no longer excuses the result from `Entry`.
- **Cost.** Not measured. Each of those reads behind a barrier is one more read at a voter, which may be in another region, and fails if no voter is in reach.
  `Entry` takes one more round trip, and asks a voter about the last second's entries. While the voters are silent, a "not found" under a freshness comes 2 s late.

## Why the rest stays

A client has two ways to check a learner: a state hash, or a voter.

- A hash covers results and rows of tables. A query is a function of the whole state that only a machine can compute, so no hash proves its answer.
  Holds and mandates could get proofs of their own, by a new call, but they too would reach only to the last hash.
- "Nothing has happened to this account since the last hash" is part of every answer that does not wait for the next one. Waiting is `ProvedBalance`, and takes up to a second.
- So the only check of an answer that is given at once is a voter's, for every such read. Three voters would then serve all that hundreds of learners do, and no learner could answer while they are down.
- With no freshness at all, "not found" is what an honest learner that lags would say too.

Tests that check a node's own answers now set `Alone`: the lab's readers, `servertest`'s clients, the test of linearizable reads and that of the unfinished upgrade.
