# tills-7: the rest of a file from before the switch repeated payments that had references

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** Unpaid lines of an interrupted file were paid from a new file with references. The first command paid them again, with exit 0.
- **Cause.** A file counted as begun only once the ledger had counted one of its lines.
- **Fix.** It is begun once it has a row. The rest of a file is older than its row, so all of the history that is read counts.
- **Test.** `TestAFileThatIsBegunNoticesPaymentsWithReferencesBeforeItsFirstLineIsCounted`.
- **Cost.** Such a rest can be stopped by an equal payment with a reference from before the file, and then needs `--again`.
