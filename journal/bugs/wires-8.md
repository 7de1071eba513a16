# wires-8: a learner passed off an opaque entry as a payment

- **Found by** a model tester of the clients and connectors.
- **How it showed.** A payer logged the bytes of a transfer without applying them. A learner gave that entry a result, and `FindReference` returned it as the booking.
- **Cause.** The entry's kind was not checked, and only a command's result was confirmed.
- **Fix.** A booking must be a command. Any result that is not empty is confirmed ([K11](K11.md)).
- **Test.** `TestALearnerCannotPassOffAnOpaqueEntryAsABooking`.
- **Cost.** None.
