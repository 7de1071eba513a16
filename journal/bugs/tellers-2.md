# tellers-2: a waiver outlived its flag

- **Found by** a model tester.
- **How it showed.** An edited file was sent with `--again`. The first file then paid a bill again with no flag.
- **Cause.** The batch kept its highest waiver for good. A waived line also took the place of the note that it equalled.
- **Fix.** A waiver counts only while the file is the same, and version 5 keeps the other batch's note.
- **Test.** `TestAWaiverEndsWithItsFile` and `TestALineThatWasWaivedDoesNotHideThePaymentThatItEquals` failed without the fix. The unchanged script and its control pass.
- **Cost.** An edited file needs its flag again. A repeated line keeps two index entries.
