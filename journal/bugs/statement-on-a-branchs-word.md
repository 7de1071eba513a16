# access-4: camt.053 was exported on a branch's word, and called proved

- **Found by** a model tester.
- **How it showed.** With a false branch in the settings, `tally statement --output day.xml` wrote a wrong closing balance, said "Proved", and exited 0.
- **Cause.** The command counted as one that only shows its answer, whatever it wrote.
- **Fix.** camt.053 and any `--output` ask no branch, and refuse `--branch`.
- **Test.** `TestNoCommandThatPaysCallsABranch` in `internal/branch`.
