# ushers-2: a cut-off learner refuses its whole log (open)

- **Found by** a model tester. It is a regression from the fix of [inventory-47](inventory-47.md), which stays: that bug broke P3, and this one only refuses.
- **Showed** with the voters paused under load, in 4 of 4 runs, within 22 outages. After one `GetBalance` the learner refused every entry, look-up, reference and tail.
  `GetHandovers` does the same, and the client calls that by itself.
- **Cause.** The confirmed state ends inside a block. `answerFor` raises the floor to a size that has no certificate, and `exposeView` waits for the rows of the next one.
- **Weighed by reading, and not built.**
  - The certificate before is below the floor, so the index would go back.
  - Showing the next certificate as the index costs the learner its balances.
  - Stating the confirmed index under the next certificate, as a history does, is right on the wire. But the Go client, the released one too,
    takes an entry's index from its certificate (`certify`), so its caller would see the next balance go back.
- **Left to try.** Give the learner a certificate at each size that is attested or hashed, or have it keep the rows of the last such size that ends a block.
- **Test.** None in Go yet.
