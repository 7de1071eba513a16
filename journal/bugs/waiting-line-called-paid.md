# waiting-line-called-paid: `tally bulk` called a waiting reference paid

- **Found by** a model tester, at 02f908de (the files' half of clearing-4).
- **How it showed.** A corrected line was "paid before", with the advice to send only a difference, while the wrong line only waited.
- **Cause.** `reference_reused` is the result for both.
- **Fix.** The sender asks which it is, and says to reject the waiting entry.
- **Tests.** `TestAReferenceThatOnlyWaitsIsNotCalledPaid`.
