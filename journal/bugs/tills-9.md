# tills-9: a search that was cut short gave a false count, and its advice paid twice

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** A payroll of 1,500 lines was paid with ids and sent again without. 1,000 were listed. With those taken out as advised, 500 were paid twice.
- **Cause.** The search stopped at its limit among matches, and the message did not know of the limit. The remembered lines were also listed without those that histories showed.
- **Fix.** The limit starts again at each match, and both lists are given together. If any look was cut short or left out, the message says "at least", and sends the user to the histories first. A payment beyond the limit is still not noticed ([K14](K14.md)).
- **Test.** `TestAListOfOverlapsIsWholeOrSaysThatItIsNot`, and the seeded clerk, who checks each list that passes for whole, in `TestAClerkWhoFollowsTheAdvicePaysEachBillOnce`.
- **Cost.** A run that is going to stop reads more. Not measured.
