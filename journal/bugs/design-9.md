# design-9: `Submit` read its caller's bytes after it had returned

- **Found by** a model tester of the design.
- **How it showed.** A buffer that was used again after a timeout was sent under the old id.
- **Cause.** A connection's queue outlived the call.
- **Fix.** `Submit` copies the bytes. `SubmitAsync` still says that it keeps them.
- **Test.** `TestSubmitKeepsNoneOfItsCallersBytes`.
- **Cost.** One copy for each `Submit`. Not measured.
