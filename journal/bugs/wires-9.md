# wires-9: clients did not notice a fork that came with `tally resume`

- **Found by** a model tester of the clients and connectors.
- **How it showed.** After a resume of three old disks on a false word, `tally follow` ran on into the other history, and a Go client went on submitting.
- **Cause.** A handover was never compared with the certificates seen before it. Once it was taken, one past its end no longer counted as evidence.
- **Fix.** A handover is first compared with the longest certificate of the membership that it ends, and is not taken if it contradicts that. Otherwise that certificate is cross-checked against the new log. `Movements` also checks that each movement follows the last that it gave.
- **Test.** `TestAHandoverThatDropsVerifiedEntriesIsAConflict`, `TestTheLastCertificateBeforeAHandoverIsCrossChecked`, `TestAStreamRefusesAMovementThatDoesNotFollowItsLast`.
- **Cost.** One more consistency proof after each handover. If a shorter handover's time is not the later one, the two certificates make no evidence: the client then refuses the new membership with `ErrConflict`, and has no file to save.
