# purses-6: equal legs were all listed as booked when one was

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** One fee was paid by hand. A line of 40 such legs was listed without "some of", and taking it out would have left 39 unpaid.
- **Cause.** Equal legs were counted once.
- **Fix.** A line is wholly covered only by a command that has each of its legs as often.
- **Test.** `TestEqualLegsAreNotAllTakenForPaidWhenFewerWere`.
- **Cost.** None known.
