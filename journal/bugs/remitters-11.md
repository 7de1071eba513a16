# remitters-11: references that a spreadsheet had changed were taken as written

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** `1.23457e+11` skipped a bill as booked before, and `417.0` paid the bill `417` again.

**Cause.** Only an exponent with a capital E was refused.

**Fix.** Both are refused by name, as are `'000417` and errors such as `#N/A`.

**Test.** `TestACellThatCouldBeReadInTwoWaysIsRefusedByName` fails on e0dc65d7.

**Cost.** A true reference of such a form needs [quotes](factors-1.md), so a program that quotes every cell gets past the check.
