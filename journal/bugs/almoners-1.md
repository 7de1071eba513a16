# almoners-1: a file with references that was stopped before its first line paid twice, in silence

- **Found by** a model tester of the fix of [pursers-1](pursers-1.md).
- **How it showed.** The run was interrupted just after it began the file. A salary was paid by hand, and then 1,100 bills. The same command paid it again.
- **Cause.** That fix applied only once a line was done, or under a waiver.
- **Fix.** It applies once the file is begun.
- **Test.** `TestAFileThatWasStoppedBeforeItsFirstLineIsComparedBeyondAGlance` in `internal/ops/cli` fails without the fix.
- **Cost.** Such a run reads the histories back to the file's beginning ([almoners-6](almoners-6.md)). If some lines have no reference, it reads them whole for all lines, and may ask for `--new`.
