# pursers-1: a resumed file with references paid 2,000 lines twice, in silence

- **Found by** a model tester of the fixes to bulk files.
- **How it showed.** A `--batch` was interrupted, and its salaries were paid from a plain file. After 1,100 other payments, the same command paid them again, and exited 0.
- **Cause.** Only lines without references were looked for beyond a glance, and only they earned the caution.
- **Fix.** A resumed file reads on for all of its lines, within the limits of [K14](K14.md), and says so if that was too little.
- **Test.** `TestAnInterruptedFileWithReferencesIsComparedBeyondAGlance` in `internal/ops/cli` fails without the fix.
- **Cost.** A resumed file with references reads up to 100,000 movements on each side, as one without does, also from the archive.
