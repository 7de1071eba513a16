# record-3: a successor paid an interrupted file again, or could not finish it

- **Found by** a model tester, on the record of clients' requests.
- **How it showed.** (a) An interrupted `--again` paid its whole file once more. (b) A progress file was refused as another cluster's.
- **Cause.** Both local files named the cluster, and a successor has a new id.
- **Fix.** (a) The mark is gone; see money-8. (b) An ancestor's progress file is accepted. A chunk records how far into which log it reaches, and one that may not be inherited is sent again under its recorded ids.
- **Test.** `TestASuccessorFinishesAProgressFileAndSendsAgainWhatItLost`, `TestASuccessorTakesOnlyInheritedChunksForDone`. The tester's script uses `--again` for a second payment, which is now refused; a copy with `--batch` in its place, and checks as strict, passes.
- **Cost.** Two more fields in a progress file, which earlier releases ignore.
