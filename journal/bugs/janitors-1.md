# janitors-1: an interrupted `rotate-ca finish` left the old root trusted

- **Found by** a model tester of the operator's tools.
- **How it showed.** By files, it was killed once it had written its records. Run again, it said that no rotation was under way. The runbook then sent the old `ca.pem`, and a credential of the old root still paid. It was so at 9bca2f6 too.
- **Cause.** It went by the records alone, which are written first.
- **Fix.** While a CA file in the operator's folder trusts a root that the records have retired, the command does the rest of its work.
- **Test.** `TestARotationThatWasKilledAsItEndedIsFinished` in `internal/ops/site` fails without the fix. The tester's script passes.
- **Cost.** None.
