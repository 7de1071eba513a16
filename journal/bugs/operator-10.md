# operator-10: "Renew certificates" after a rotation online left no node able to start

- **Found by** a model tester of the operator's tools.
- **How it showed.** `renew --all` renewed nobody, and the runbook copied each node's first certificate over its current one.
- **Cause.** `finish` left the retired root's credentials in the folder, and an empty renewal counted as success.
- **Fix.** `finish` and `renew` delete those files. `renew --all` says whom it leaves out, and fails if that is everybody. `send_to_nodes` passes over a node with no file.
- **Test.** `TestARotationOnlineLeavesNoDeadCredentialToCopy` in `internal/credentials/enrolment`.
- **Cost.** None.
