# record-6: over an uplink of 1 Mbit/s, `tally bulk` sent its lines over and over

- **Found by** a model tester of clients' records of requests.
- **How it showed.** The client benched each voter in turn, and copied its backlog down the same line.
- **Cause.** Its pings waited behind its own commands.
- **Fix.** For 400 ms after a voter has said `receiving` ([known-6](known-6.md)), the client judges no voter and sends no copy.
- **Test.** `TestSendsNoCopiesWhileItsOwnLineIsFull`.
- **Cost.** If a voter fails just after a request took over 10 ms to arrive, the move to another is up to 400 ms later. Not measured.
