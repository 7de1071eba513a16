# record-1: a learner stated a verified index, and left out a handover below it

- **Found by** a model tester.
- **How it showed.** A learner that had just started answered `GetHandovers` with the index 2,337, and without the membership that began at 2,167. It also refused fresh reads as too old.
- **Cause.** `Fresh` took its view, waited up to 2 s for its first matching hash, and returned that old view. `GetHandovers` listed its handovers, and stated a later index.
- **Fix.** `Fresh` takes the view again after the wait, and `GetHandovers` lists the handovers of the view that it answers under.
- **Test.** `TestAReadThatWaitedForTheFirstMatchingHashGetsTheNewestView` in `internal/replica`.
