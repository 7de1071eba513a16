# access-12: clients went on reading from a revoked learner

- **Found by** a model tester of the API, credentials and the limits on callers.
- **How it showed.** A Go client kept its open connection. The command never asked for revocations if its folder was from before `delegate`.
- **Cause.** Only a transport that served checked its connections again, and the command asked only if it knew of issuing CAs.
- **Fix.** A reader checks its connections too. The command asks once an hour whatever it knows, and notes the time in `trust.asked`.
- **Test.** `TestAClientClosesItsConnectionToARevokedLearner`, `TestAFolderFromBeforeDelegationLearnsOfARevokedLearner`.
- **Cost.** A folder that cannot be written asks at every command.
