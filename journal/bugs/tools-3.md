# tools-3: a voter that moved to another host was lost to tools that check host names

- **Found by** a model tester of the operator's tools.
- **How it showed.** `curl`, gRPC and Prometheus refused its certificate, and a renewal kept the old host.
- **Cause.** Each renewal copied the first certificate's hosts.
- **Fix.** A renewal adds the host of the seat's listed address, or of `--address`. Where the voters issue, a voter whose certificate lacks its host renews by itself. Otherwise `tally move` and the runbook name the step.
- **Test.** `TestARenewalNamesTheHostToWhichAVoterHasMoved` in `internal/credentials/enrolment`.
- **Cost.** None. No alarm shows a certificate that lacks its host.
