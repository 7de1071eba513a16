# cousins-6: one flipped bit in the archive gave up 1,366 sound attachments

**Found by** a model tester of the successor's newest fixes.

**How it showed.** With a bit flipped in an attachment's length, `found --without-attachments` listed every attachment in the next 512 KiB as lost.

**Cause.** `Salvage` skipped a record that parsed, though nothing had proved its length.

**Fix.** Lengths are followed only in a part whose hash matches its name. In any other, every offset that could start an entry is tried. The leaf still proves what is taken.

**Test.** `TestAFalseLengthHidesNoOtherAttachment` in `internal/storage/archive`.

**Cost.** Each part that is searched is hashed once more. A damaged one takes longer, most of all if its attachments themselves look like entries. Not measured.
