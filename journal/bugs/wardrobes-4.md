# wardrobes-4: a founding that ended among an earlier one's votes counted them as certified

- **Found by** a model tester of the fix of [janitors-7](janitors-7.md).
- **How it showed.** All three voters were lost. Founding again from a thin learner stopped at an attachment, and with `--give-up` a void receipt was said to hold.
- **Cause.** That fix went by the latest certificate, and none lay among those votes.
- **Fix.** The count goes by the era of the last entry.
- **Test.** `TestFoundingAgainCountsNoVoteAsCertified` in `internal/ops/successor` fails without the fix.
- **Cost.** None is known.
