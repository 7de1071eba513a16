# wires-3: a learner passed off a forgotten booking of a reference's text

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Asked for a text under today's date, it sent last month's entry with true proofs. `tally find reference` exited 4 for a payment that was booked.
- **Cause.** An entry under another date denies the date that was asked for, and was not treated as a denial.
- **Fix.** Such an answer is put to a voter.
- **Test.** `TestALearnerCannotPassOffAForgottenBookingOfAReference`.
- **Cost.** One read at a voter, for a text that is booked under another date.
