# decoded-twice: a file that changed its encoding paid its bills again

- **Found by** a model tester, at 02f908de (reports-124).
- **How it showed.** A pain.001 that declared ISO-8859-1 was saved as UTF-8, and `Gebühr-1` was paid again as `GebÃ¼hr-1`. A CSV file that was opened as Windows-1252 did the same.
- **Cause.** The text was decoded by its byte order mark, and again by its declaration. Copies had no mark.
- **Fix.** The mark wins. A reference that is misread UTF-8 is refused, and so is a line that is booked under that form. Copies with accents have a mark.
- **Tests.** `TestAReferenceThatWasDecodedTwiceIsNotPaidAgain`, `TestACopyWithAccentsTellsASpreadsheetItsEncoding`, and the encodings in `pain_test.go`.
