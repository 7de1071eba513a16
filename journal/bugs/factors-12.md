# factors-12: a line repeated a forgotten post that had its own reference

- **Found by** a model tester of the fixes to `tally bulk`.
- **How it showed.** A post had the reference `000417`. Once its note was forgotten, a line `417` paid it again.
- **Cause.** In histories a post was known only by its hold's reference.
- **Fix.** It is known by both.
- **Test.** `TestAForgottenPostIsKnownByItsOwnReferenceToo` in `internal/ops/bulk` failed without the fix.
