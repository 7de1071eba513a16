# outside-26: a clock that is a year out is blamed on a credential

- **Found by** a model's study of outside failure reports.
- **Showed** as one alarm in `tally status`, which called the operator's credential revoked or expired, and advised `tally replace`.
- **Cause.** By that clock every certificate has expired, so the node refuses all callers. The alarm passed that refusal on, though other nodes had just accepted the same credential.
- **Fix,** after the [work that is set aside](../surroundings.md). The alarm says that the node runs, and asks first for its date and then for its CAs. Its code is unchanged.
- **Test.** `TestANodeThatAloneRefusesACertificateHasItsClockQuestioned`, which was seen to fail without the fix. It plants the refusal. No real clock was moved.
- **Cost.** None.
