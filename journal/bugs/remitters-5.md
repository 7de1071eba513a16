# remitters-5: `tally return` took a padded reference for an index

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** `tally return 101 000028 250` paid back entry 28, which was somebody else's payment.

**Cause.** It parsed the word by another rule than `post` and `void` do.

**Fix.** All three use `asIndex`. A plain number with no `--submitter` is still an index, as documented.

**Test.** `TestAReturnTakesNoPaddedReferenceForAnIndex` fails on e0dc65d7.

**Cost.** None.
