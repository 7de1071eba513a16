# doorkeepers-3: `init` refused an owner that came after its name with a +

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** `--client al+x --client al` said that al had had a credential before.
- **Cause.** Issuing [such a name](tellers-10.md) marks its owner's as used.
- **Fix.** `init` issues those names last.
- **Test.** `TestANewClusterTakesAnOwnerAfterItsNameWithAPlus` in `internal/credentials/enrolment`, seen to fail without the fix and pass with it.
- **Cost.** None.
