# clerks-1: on a slow line, a file with ids stopped for good after 4,096 lines

- **Found by** a model tester of the clients and connectors.
- **How it showed.** At 2 Mbit/s, each run of a payroll of 10,000 lines exited 3 while receipts were arriving, until the ids expired.
- **Cause.** A whole wave had one `--timeout`.
- **Fix.** Each answer starts the timeout anew, as it already did for files that the ledger counts. The tester's file is paid in one run of 48 s.
- **Test.** `TestAWaveGoesOnWhileItsReceiptsArrive`.
- **Cost.** None. A file that takes longer than the horizon still outlasts its own ids, as in [wallets-7](wallets-7.md).
