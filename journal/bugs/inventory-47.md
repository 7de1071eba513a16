# inventory-47: a learner's verified index went back between two reads

- **Found by** a model tester, from the lab's "had exposed 243 entries, and answered from 235".
- **Showed** with no fault: a certificate or an entry, and then a balance at a smaller index.
- **Cause.** Reads of the log answered from its end, and rows from the confirmed state. Only some reads raised the floor.
- **Fix.** Every answer gets its index from `internal/api/exposed.go`, and raises one floor. A floor alone would cost a cut-off learner
  its balances at the first read of its log. So a learner of the ledger answers under the certificate of its confirmed prefix.
- **Test.** `TestALearnerHasOneIndexWhileItsLogIsPastItsLastAttestation`.
  The checker then found that a first version stated too early a log time inside a block: `TestAStateThatEndsInsideABlockHasTheLogTimeOfTheBlockBefore`.
- **Cost.**
  - A learner shows an entry only with the attestation of its rows, which voters make about every 32 ms. That also delays its barriers and unproved tails. Not measured.
  - A learner that is cut off past its last attestation refuses those last entries and a `Query`, even with `unproved`.
  - A learner skips some certificates, so its confirmed state may end inside a block: 11 of 191 histories did in one run of the checker.
    Once it has given a balance there, reads of its log wait for the next attestation, for half a second at most: [ushers-2](ushers-2.md).
  - A lone voter that has shown its log's end refuses proved balances until that is confirmed, as it did after a receipt.
- **Left.** `tally status` counts a learner's whole log. Before rules 4 the Go client proves a balance at a state hash, and states that index.
