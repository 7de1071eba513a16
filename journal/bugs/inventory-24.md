# inventory-24: an attestation's path shows which neighbouring slots were written

Open.

- **Found by** a model that read the journal.
- **How it shows.** Each step of a row's path has a bit for each branch under which a span wrote. That shows slots, and neither their accounts nor their values.
- **Cause.** A missing branch is how a path proves that the reader's own row was not written.
- **What was weighed, by reading.** Salted hashes for empty branches would hide the bits, but make every path full, change a signed format that released clients check, and still leave the state hash, where two proofs show whether a neighbour has changed.
  To give clients no such proofs would send every read of a balance to two voters. Neither was built.
- **Test.** `TestARowsPathDoesNotShowWhichOfItsNeighboursWasWritten` in `internal/state` is expected to fail.
