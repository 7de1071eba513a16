# K12: a node whose state goes wrong answers from it until the next state hash

Fixed: a node answers only from state that two voters have confirmed, and the client checks that. See [believing an answer](../believing-an-answer.md). The rest of this file is about the first, partial fix.

- **Found by** a model tester of the known faults and the runbooks, in the docs.
- **How it shows.** A learner runs a build that counts one command differently. A query just after that command gets its count, and a second later the node stops with `state_mismatch`.
- **Cause.** A node cannot see that its own state is wrong. Only another node's shows that, and they compare once a second.
- **Fix.** That of [K11](K11.md): behind a barrier a voter answers a learner's query, and a balance that differs between the two is refused. A query's two answers are not compared, since they are of different indexes.
- **Test.** `TestALearnerForgesNothingBehindABarrier`. `TestANodeWhoseStateGoesWrongAnswersNothingFromIt` shows what is left, and is expected to fail.
- **Cost.** That of K11.

## The fix that was tried, and taken out

`Query` held each answer until the node's own hash of that state, or a later one, had counted. The expected failure then passed. But in one run on one machine:

- six queries, each just after a command, took 0.55 to 1.05 s;
- with the voters killed just after a command, the learner refused the next query after 5 s. It would refuse all until they were back, since nobody else can log a hash.

The second breaks the promise that learners go on serving while the voters are down, and any fix must break it: the entries of the last second are served and compared with nothing.
A receipt's result comes from the same state, and holding that for a hash would make 50 ms a second.

Holding only reads behind a barrier would keep both promises, at a second for each. `ProvedBalance`, `AwaitResult` and `Tail` already wait so. A query has no such form, and none was added.
