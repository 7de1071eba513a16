# approvers-2: a bill waited twice, with and without its leading zeros, and was paid twice

- **Showed.** A file's line `000417` waited for approval. The file was saved by a spreadsheet and sent under a new name, and `417` waited too. Both approvals were booked.
- **Cause.** A line was compared only with the spellings that were booked, and an approval repeats none of a batch's checks.
- **Fix.** A spelling that waits counts as one that is booked, so the second line is an `overlap` until the first is rejected or expires.
- **Test.** `TestALineDoesNotWaitBesideItsNumberWithOtherLeadingZeros`.
