# compared-1: a false answer can have a file repeat a payment that lacks a note

- **Found by** a model's review of the changed tests.
- **How it showed.** With false answers in all of its 400 stories, the careless clerk paid two bills twice in story 392. It was not shown on real nodes, where two voters must give the same false answer.
- **Cause.** Version 5 takes `BeginRun.Compared` on the sender's word, and the sender takes from answers both which notes are missing and what the others say.
- **Fix.** None. The fault model lets no voter lie, and every answer that the sender acts on, other than a refusal, is proved or agreed by two voters.
- **Why no system of three voters could do better.** Two voters must be able to save an entry without the third. So two that lie can certify a log that lacks the first payment, or book the line twice themselves, whatever the ledger checks.
  Short of that, the ledger cannot check a note that it no longer has. Ending each run when a note is forgotten, as version 4 did, leaves the user a waiver that rests on the same answers.
- **Test.** `TestAFalseAnswerRepeatsNoPaymentThatLacksANote` in `internal/ops/bulk` is expected to fail. It has the faults that `TestACarelessClerkPaysEachBillOnce` leaves out.
- **A model's attempt to refute that.** By reading, one voter's refusal settles a read, and a false `denied` lets a line with a reference skip the opens of version 4. So the argument covers two liars only, and this stays a known issue.
