# inventory-26: no test covered a learner's floor after a restart

A model tester found the gap by reading. No wrong answer was behind it, so the product did not change.

- `TestALearnerDoesNotGoBackBetweenARestartsBarrierAndItsFirstAttestation` carries the attestations by hand. With `View.Floor` taken out of the floor, it got 1,000 at index 3 after 1,001 at index 14.
- `TestAnAbsenceIsOfTheIndexThatItStates` asks for an account that only the unconfirmed end of the log has opened.
