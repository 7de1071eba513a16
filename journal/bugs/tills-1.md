# tills-1: paid legs were paid again if the added row was the first

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** A row that debited another account was added at the top of a paid file of legs. Exit 0, and every earlier leg was paid twice.
- **Cause.** Only the accounts of the first leg were searched.
- **Fix.** The accounts of every leg are. The message also says that the added legs may still be owed, where it used to advise taking the whole line out.
- **Test.** `TestLegsAreLookedForInTheAccountsOfEveryLeg`.
- **Cost.** Legs read more accounts, within the same limits. A retry asks for `--new` if it can read neither account of any one leg.
