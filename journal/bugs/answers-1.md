# answers-1: a saved payment's error also said that it was never sent

Fixed.

- **Found by** a model tester, and earlier by a model's check of the [work that is set aside](../set-aside.md), whose fix this is.
- **How it showed.** A program closed its client while calls waited for a second voter's result. Their errors matched `ErrClosed` as well as `ErrUnknown`, so a caller could pay again.
- **Cause.** The cause was wrapped with `%w`. Of the five places that make `ErrUnknown`, one guarded against that, and only for `ErrClosed`.
- **Fix.** All five use `unknownf`, whose error never matches one that means "not saved". A context's error and `ErrConflict` still match.
- **Tests.** `TestAResultThatTwoVotersDisputeIsUnknown`, which failed without the fix, and `TestAnUnknownOutcomeMatchesNoErrorThatMeansNotSaved`, in `client`.
- **Cost.** None.
