# race-1: the client's watch on a dial read its route with no lock

- **Found by** the race detector, in `TestBytesThatChangeAfterSubmitAreNeverSaved` on a busy machine.
- **How it showed.** Only as that report. By reading, a dial could have been ended as if its voter had been replaced, and is then tried again.
- **Cause.** The watch read the route's seat while a failed dial reset the route.
- **Fix.** It is given the seat.
- **Test.** `TestADialThatFailsLateSharesNothingWithItsWatch` in `client` fails under the race detector without the fix.
- **Cost.** None.
