# drills-9: the changelog's step made every hold fail until the switch

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** A hold with a reference, as step 3 of the fifth release asks for, was refused as `invalid`. None of the reasons given applied.

**Cause.** References without dates begin with version 4 of the ledger, and neither the step nor the refusal said so.

**Fix.** Both name `--date`. The command does not choose a date itself, since a resend on another day would then be another command.

**Test.** `TestAReferenceThatNeedsADateBeforeTheSwitchIsToldSo` fails without the fix.

**Cost.** None.
