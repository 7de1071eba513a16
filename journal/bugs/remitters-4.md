# remitters-4: a file that was cut in a leg's memo booked half a cycle

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** One leg of two was booked alone, with exit code 0.

**Cause.** The last row was judged alone, though a leg's command spans rows.

**Fix.** A last leg with no line end is always doubted.

**Test.** `TestAControlTotalIsChecked` fails on e0dc65d7.

**Cost.** Such a file needs its line end, or a total.
