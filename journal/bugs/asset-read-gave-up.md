# asset-read-gave-up: a payment did not wait for voters that were restarting

- **Found by** a model, whose old script for public-96 pays just after it starts the voters. No release had the bug.
- **How it showed.** `tally transfer --timeout 30s` exited 3 at once, with nothing sent. The last release waits, and pays.
- **Cause.** Version 6's command reads the amount's asset before it sends. Sending tries until the timeout, but a read ends once every node has failed.
- **Fix.** That read is repeated until the command's timeout, unless an answer fails verification.
- **Test.** `TestAPaymentWaitsForVotersThatAreRestartingThoughItReadsItsAssetFirst`.
