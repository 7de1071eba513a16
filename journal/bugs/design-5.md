# design-5: the Node.js checker accepted a tail with the next entry's result

- **Found by** a model tester of the design.
- **How it showed.** A forged frontier and proof passed, and so did a balance that was 2⁶⁴ too high.
- **Cause.** Hashes in lists could have any length, and numbers wrapped around.
- **Fix.** Lengths, ranges and each entry's index are checked. The forgeries are in the published vectors.
- **Test.** `examples/node/proofs.test.mjs`.
- **Cost.** None.
