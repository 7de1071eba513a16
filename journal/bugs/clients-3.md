# clients-3: a single `Submit` could give a false result and time

- **Found by** a model tester of the clients.
- **How it showed.** A result that began like a stored outcome was unpacked, so one client chose what another was told.
- **Cause.** The bare result was parsed as an outcome a second time.
- **Fix.** The answer is made from the stored outcome. So it also has the `stamp` that the API describes.
- **Test.** `TestASingleCallsEntryIsItsStoredOutcome` in `internal/api`.
- **Cost.** A second look at the store's index, and a stamp, for each single call; not measured.
