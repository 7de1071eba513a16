# porters-1: a revoked payer was told that booked payments were not saved

- **Found by** a model tester of the clients and connectors.
- **How it showed.** A payer resent old commands while its credential was revoked. Up to 1,952 of 2,000 booked payments ended with `ErrClash`.
- **Cause.** Any denial of the look-up was taken for another submitter's entry. Since [seals-3](seals-3.md), a revoked caller gets the same code.
- **Fix.** Only the denial that says so, in the words of every release, is a clash. Any other gives `ErrUnknown`. The other uses of `ErrDenied` and `ErrClash` were read, and none calls a command unsaved on a denial.
- **Test.** `TestOnlyAnotherSubmittersEntryIsADenialThatClashes` in `client`, which also holds the node to those words.
- **Cost.** None.
