# review-1: a note that was forgotten during the comparison had its bill paid twice

- **Found by** a model tester.
- **How it showed.** One transfer during the comparison pushed out the note of a payment by hand.
- **Cause.** The end of the stretch to search was read before the notes were.
- **Fix.** It is read after them (`findAll`), and version 5 refuses a run over whatever is forgotten later.
- **Test.** `TestANoteThatIsForgottenDuringTheComparisonStillStopsItsLine` failed without the fix. The unchanged script and its control pass.
- **Cost.** One more barrier and query for each run.
