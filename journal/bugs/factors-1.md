# factors-1: a half-paid batch with references such as `417.0` could not be finished

**Found by** a model tester that tried the fixes made since e0dc65d7, on real processes. No release has it.

**How it showed.** After the upgrade that spelling was refused, and `417` counted as a changed line.

**Cause.** The fix of [remitters-11](remitters-11.md) left no way to say that such a reference is meant.

**Fix.** Quotes say so, and the refusal names them first. The tester's script does not know that step, so a copy that adds the quotes was run in its place.

**Test.** `TestQuotesKeepAReferenceThatLooksChanged` fails without the fix.

**Cost.** None.
