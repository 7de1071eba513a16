# money-12: a live hold was said to have ended

- **Found by** a model tester, on the paths of money.
- **How it showed.** Once its reference was forgotten, a hold could not be found, posted or voided by it.
- **Cause.** The hold was found through the table of references, which forgets.
- **Fix.** A hold's row keeps its reference's key and contents, and counts as that reference until the hold ends. The switch fills them in for live holds; one whose reference was forgotten before then is known only by its index.
- **Test.** `TestAHoldKeepsItsReferenceWhileItLasts`.
- **Cost.** It is a rule of version 3 of the ledger, so it holds once `tally upgrade finish` has been run. Speed not measured. The switch reads the table of references once.
