# compared-1: a false answer can have a file repeat a payment that lacks a note

- **Found by** a model's review of the changed tests, and another model's attempt to refute the argument below.
- **How it showed.** With false answers in all of its 400 stories, the careless clerk paid two bills twice in story 392. On real nodes that takes two voters with the same false answer.
  But one voter's false `denied` was enough for a line with a reference to skip the opens of version 4, and its false `invalid` for the sender to take version 5 for 4.
- **Cause.** One voter's refusal settled a read, though callers act on a refusal as on any answer.
- **Fix.** `believe` puts a refusal to the voters, and it stands only if two give the same kind. Otherwise the answer of one that does not refuse is proved or confirmed as usual.
- **Test.** `TestOneVotersRefusalSettlesNoRead` in `client`.
- **Cost.** A refused read takes a further round trip, to two voters. Where two are not in reach it is `ErrUnavailable`, with the refusal in its text.
- **Then left open** for two voters that give the same false answer. Version 5 takes `BeginRun.Compared` on the sender's word, and the sender takes from answers which notes are missing.
  `TestAFalseAnswerRepeatsNoPaymentThatLacksANote` in `internal/ops/bulk` is expected to fail.
- **Why no system of three voters could do better.** Two voters must be able to save an entry without the third. So two that lie can certify a log that lacks the first payment, or book the line twice themselves, whatever the ledger checks.
- **Ended** by [a rule](../files-by-reference.md), which replaces the fix and the tests above. Every line has a reference, which the ledger checks itself, so no answer decides whether a bill is paid. See `TestACarelessClerkPaysEachBillOnce`, whose false answers now spare nothing.
