# tills-8: an interrupted file with references was not compared with the remembered lines

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** A line that was left was paid from a file without references, 1,000 payments before the run was resumed. It was paid again, with exit 0.
- **Cause.** After its first line a file relied on the ledger's own check, which skips lines with references.
- **Fix.** Lines with references that are left are checked on every run. What the remembered lines and the histories show is now one list, judged in one place (`check.go`, `stopFor`).
- **Test.** `TestAnInterruptedFileWithReferencesIsComparedWithRememberedLines`.
- **Cost.** A resumed run asks for the keys of its remaining lines, as a first run does. It also stops for an equal line of its own that had no reference, if no node can read that entry any more.
