# runners-5: one name's small requests still delay another's receipts

Open: only invalid commands, pings and empty requests are charged, and a request counts once however long it is.

- **Found by** a model tester of the newest fixes of the client and of `tally bulk`.
- **How it showed.** Beside 60 streams of requests that each expect one leaf, another stream's receipts took a median of 89 to 104 ms, in place of 3. Requests that repeat their ping field gave 67 to 77 ms.
- **Cause.** One goroutine reads all framed streams, and [porters-8](porters-8.md) charges by kind of request, not by time.
- **Why it stays.** No code was tried. An honest client on a detour sends just such requests, at its full rate, so that charge would slow it to 100,000 a second shared with the floods. Any rule by kind is evaded by adding a valid command.
  A cure shares the reader's time between names, which is a redesign of every command's path. Nothing is lost or wrong, and it takes a credential that can be revoked.
- **Test.** `TestExpectedLeavesThatNeverComeShareTheSmallRateOfInvalidCommands` in `internal/api` is expected to fail.
