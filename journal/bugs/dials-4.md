# dials-4: two healthy voters saved nothing beside a third that they could not call

Partly fixed: not if the third has also been rebooted, if its last certificate ended a term, or before `tally upgrade finish`.

- **Found by** a model tester of the core, under random faults.
- **How it showed.** A firewall dropped new connections to one voter, and the other two restarted. They stayed "catching up" until the third was paused.
- **Cause.** The third had a certificate that neither had kept, and said so. A voter that is behind neither hedges nor takes commands, and the certificate could come only over a connection to the third.
- **Fix.** A voter that has stood at one slot with a peer for 3 s no longer counts as behind (`stranded` in `internal/consensus/progress.go`). The two decide those slots again, as they do once the third is silent.
- **What is left, and why.** A rebooted third has lost its counts, and a later term may have other keys ([ballots-5](ballots-5.md)). Either way its claim may be the only sign that one of the two went back to a snapshot, so they wait. Stopping the third ends that.
  A second model tester met this in 2 of 30 turns at 30 ms each way, with no reboot; the alarm was `no_quorum`. It also read that the fix applied before rules 3, when no voter has counts.
  It no longer does (`TestBeforeRulesThreeTwoVotersWaitForAThirdThatIsAhead`, which failed before), so such a cluster stalls as the third release did. No fork was shown there.
- **Tests.** `TestTwoVotersGoOnBesideAThirdWhoseLastCertificateTheyCannotFetch` in the simulator, which failed without the fix, as did the tester's script. That now passes.
  The rest is the expected failure `TestTwoVotersGoOnBesideARebootedThirdWhoseLastCertificateTheyCannotFetch`.
- **Cost.** None known. No new message.
