# clearing-3: a refused first cycle could be skipped for good

- **Found by** a model tester.
- **How it showed.** Monday's cycle, the asset's first, lacked funds. Tuesday's was netted with `--since` and settled with exit 0. No cycle could then settle Monday's payments.
- **Cause.** The ledger lets an asset's first cycle start anywhere, and nothing asked whether that was meant.
- **Fix.** `Client.Settle` refuses a first cycle that does not start at 0, unless `SkipEarlier` or `--skip-earlier` is given. A rule in the ledger would have needed a new field in four clients, for a `prepare` whose sender already chooses every leg.
- **Test.** `TestCyclesAreNettedProvedAndSettledOnce` and `TestAFirstCycleSkipsEarlierPaymentsIfAsked` in `internal/ops/cli`.
