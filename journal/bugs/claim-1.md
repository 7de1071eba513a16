# claim-1: a bulk run did not know its own claim in a successor that had lost its memo

- **Found by** a model, in reading the code.
- **How it showed.** In a successor founded `--without-attachments`, an interrupted file was refused as another run's. Shown by the test below, on real nodes.
- **Cause.** The run looked for its token in the claim's memo, of which only the hash was left.
- **Fix.** It compares the hashes.
- **Test.** `TestABulkRunKnowsItsClaimThoughTheMemoIsLost`.
- **Cost.** None.
