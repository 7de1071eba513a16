# The Node.js checker took an id with text after it

- **Found by** a model tester of the fixes to the client, as a lead.
- **How it showed.** By reading: an entry's id could be lengthened, and its leaf stayed the same.
- **Cause.** Node's hex decoding stops at the first pair that it cannot read.
- **Fix.** `leafHash` counts the digits too.
- **Test.** "refuses an id with text after it" in `examples/node/proofs.test.mjs`.
- **Cost.** None.
