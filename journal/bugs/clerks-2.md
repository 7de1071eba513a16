# clerks-2: on a slow line, a file of 16 lines could never be started

- **Found by** a model tester of the clients and connectors.
- **How it showed.** At 2 Mbit/s, with 16 debited accounts of 1,200 movements each, every run exited 3 in the search for equal payments. 9bca2f6 read no histories, and paid.
- **Cause.** Eight pages of up to 1,000 movements shared the line, and each had one `--timeout`, even while bytes arrived.
- **Fix.** The search sets `HistoryQuery.Patience`, and so waits as a statement does: up to ten timeouts while answers keep coming. A first attempt asks for at most 256 movements at once.
- **Test.** `TestASearchWaitsForHistoriesThatAreStillArriving`.
- **Cost.** A few more round trips for a busy account. The tester's file takes 102 s and 25 MB, against 2 s at 9bca2f6. The tester's resumed file at 5% loss was not run again.
