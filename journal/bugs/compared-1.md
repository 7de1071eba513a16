# compared-1: a false answer can have a file repeat a payment that lacks a note

- **Found by** a model's review of the changed tests.
- **How it showed.** With false answers in all of its 400 stories, the careless clerk paid two bills twice in story 392. It was not shown on real nodes, where two voters must give the same false answer.
- **Cause.** Version 5 takes `BeginRun.Compared` on the sender's word, and the sender takes from answers both which notes are missing and what the others say.
- **Fix.** None yet. The ledger could check how far histories were read, if a run said so in a further field. A false answer about a note that is forgotten before its line's turn would remain.
- **Test.** `TestAFalseAnswerRepeatsNoPaymentThatLacksANote` in `internal/ops/bulk` is expected to fail. It has the faults that `TestACarelessClerkPaysEachBillOnce` leaves out.
