# Replaced notaries could still fork the log

The list of known bugs calls it known-12. It is the rest of [inventory-28](inventory-28.md).

- **Found by** a model tester, by reasoning from two rows of the manual that called it a limit.
- **How it showed.** After `tally resume --notary`, two voters go back to snapshots beside their old notaries. Those were paused with both clocks, so their leases still run. Or the seat that kept its notary goes back while that notary loses its data, so nobody tells them.
- **Cause.** A resume kept only one notary, so the old ones could be a quorum.
- **Fix.** [A resume keeps two](../two-kept-notaries.md).
- **Tests.** `TestNotariesThatAPermitReplacesAreNoQuorum` in `internal/testing/sim`, and in `internal/ops/operator` `TestAResumeKeepsTwoNotaries`, `TestTwoResumesReplaceNoMoreNotariesThanOne` and `TestAResumeOutlastsTheLeasesOfNotariesThatWereResetAtTheirAddresses`.
- **Tests that changed.** `TestAResumeKeepsTwoNotaries` replaces `TestAResumeKeepsOneNotary`, which demanded the old rule. The tests that replaced two notaries now give the second its old name on a fresh host. They still bring both old ones back, so they show what stands behind a false word.
