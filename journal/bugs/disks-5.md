# disks-5: a false head made a saved payment "not found"

**Found by** a model tester of disks, retention and the archive.

**How it showed.** With pack 4's head under the name of pack 3, every node denied a pruned payment.

**Cause.** A look-up read the ids of a head that it had just refused, and proved no summary.

**Fix.** The ids count only behind their own preface, and every head that a look-up goes by is proved against the anchor.

**Test.** `TestALookupNeverSaysNotFoundOnTheWordOfAFalseHead` in `internal/storage/archive`.

**Cost.** A look-up reads a few more heads, which are cached. Not measured.
