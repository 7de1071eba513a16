# inventory-5: an unquoted `1,200` before an empty reference paid 1

**Found by** a model that read the journal. A model tester then showed it on real processes of e0dc65d7.

**How it showed.** `1,200` and `2,450` paid 1 and 2, under the references `200` and `450`, with exit code 0.

**Cause.** The reader dropped its doubt if every row had a number for a reference.

**Fix.** Other rows no longer count. See [tellers-5](tellers-5.md) for the rule.

**Test.** `TestAnAmountThatItsCommaHasSplitIsNeverPaidInPart` fails on e0dc65d7. One of its cases demanded the old guess, and now gives a total.

**Cost.** A comma-separated file with whole amounts under 1,000, references of three digits and no dates needs `--total`, or quotes.
