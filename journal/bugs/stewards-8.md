# stewards-8: a revocation from after the founding backup was void at a successor's voters

- **Found by** a model tester of the operator's tools, as a lead.
- **How it showed.** A learner was restored from a backup that preceded a revocation, and a successor was founded on it. The learner refused the client, the new voters saved its commands, and `ca_files_differ` stood.
- **Cause.** The learner kept the revocation beside its log, and `fence` described only the log.
- **Fix, test and cost** are those of [wardens-1](wardens-1.md). In the tester's script the client is now refused, and no alarm stands.
