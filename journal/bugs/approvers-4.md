# approvers-4: in a successor, `tally approve` took an index that may have been another command's

- **Showed.** The command reads the entry at the index that it is given, and approves whatever waits there. A successor gives new entries the indexes of lost ones, so an approver with a list from before could book a payment that it had never seen.
- **Cause.** The command lacked the check that `return`, `post` and `void` make of an index.
- **Fix.** An index past the inherited entries needs `--read-in`. The clients' `approve` repeats the command that was listed, and was never at risk.
- **Test.** `TestTheCommandApprovesNothingByAnIndexThatALostEntryMayHaveHad`.
