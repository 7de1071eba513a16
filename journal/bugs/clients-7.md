# clients-7: `Submit` returned long after its deadline while other resends were looked up

- **Found by** a model tester of the clients.
- **How it showed.** With 8,000 old ids and the first voter paused, it was 28 s late.
- **Cause.** The wait for a turn ignored the context, and every look-up began at the first seat.
- **Fix.** The wait ends with the context, and a look-up starts at the voter that refused the id.
- **Test.** `TestAResendThatWaitsForItsLookUpEndsWithItsContext`.
- **Cost.** None.
