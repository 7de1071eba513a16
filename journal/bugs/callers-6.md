# callers-6: `tally bulk` took one id on two lines

- **Found by** a model tester, on the clients and connectors.
- **How it showed.** A row was copied with its `id`. The run reported both as booked, with exit 0, and had paid one.
- **Cause.** Only references were checked for repeats, so one receipt was counted twice. It is [money-10](money-10.md)(b), found again.
- **Fix.** A repeated id is refused when the file is read, and nothing is sent.
- **Test.** `TestAFileThatGoesByIDsHidesNoPaymentFromTheLedger`.
- **Cost.** A file's ids are held in memory while it is read.
