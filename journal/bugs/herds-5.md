# herds-5: once the genesis's machines were off, every submit took 6 s

- **Found by** a model tester of clusters on wide-area paths.
- **How it showed.** All three seats had been replaced, and the old addresses dropped packets. With `--timeout 5s` no payment got through.
- **Cause.** A new client learned of the handovers at once, but waited out its dial to each retired voter.
- **Fix.** A dial ends once the seat is known to have changed.
- **Test.** `TestADialEndsOnceItsVoterIsKnownToBeReplaced`.
- **Cost.** None.
