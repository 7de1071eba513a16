# branch-listing-1: `tally accounts --branch` waited for its timeout, and gave no reason

- **Found by** a model that followed the page on branches. No release has it.
- **Cause.** A branch's answer that it lacks the call counted as a failure that may pass. The list asked again for ten seconds, and then said that no answer had come.
- **Fix.** It counts as a node's of an older release does: nobody is asked again, and the message says to ask a learner.
- **Test.** `TestABranchSaysWhatItCannotAnswer` in `internal/branch`.
