# world-report85: no certificate could name a balancer

- **Found by** a model tester of Tally's surroundings.
- **How it showed.** A stock TLS client refused the learners behind HAProxy, which the manual allows.
- **Cause.** A node's certificate named only its own host.
- **Fix.** `issue`, `invite` and `renew` take `--also-named`, as in [work that was set aside](../set-aside.md). Only the operator knows that name, so no default can serve. `invite` refuses if a voter of an earlier release has ignored it.
- **Test.** `TestACertificateAlsoNamesABalancerThroughItsRenewals` in `internal/credentials/enrolment`, seen to fail without the fix and pass with it. The tester's script stops as soon as it sees a new option, and asks to be given it. A copy that renews the learners with it passes.
- **Cost.** One field each in the request and the answer of `Invite`.
