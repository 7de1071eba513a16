# giveup-3: a range that was given up a second time was not saved again

**Found by** a model, as a lead that it had not checked. A model fixer of storage showed it in a test of the store.

**How it showed.** A learner saved a given-up pack, and the archive lost it again. The operator gave the same range up, and the learner saved nothing.

**Cause.** The second give-up is the same object, so the voters' fact did not change, and learners looked only when it did.

**Fix.** Learners no longer need a new fact: each watches its part of the gaps (stewards-5). The second give-up still logs nothing.

**Test.** `TestWhatWasSavedAgainAfterAGiveUpIsSavedOnceMoreIfItVanishes` in `internal/storage/store`.

**Cost.** That of stewards-5.
