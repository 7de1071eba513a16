# clients-10: behind a load balancer, honest learners "failed verification"

- **Found by** a model tester of the clients.
- **How it showed.** After a change of voters, a tail ended with an unknown epoch.
- **Cause.** The handovers were asked for over another connection, which led to a learner that lacked them.
- **Fix.** They are also asked for over the tail's connection, and of the voters. An epoch that stays unknown is unavailable.
- **Test.** `TestANodeThatCannotShowItsMembershipHasNotLied`.
- **Cost.** None.
