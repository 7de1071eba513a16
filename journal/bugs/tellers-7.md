# tellers-7: `--total` let a cut account number through

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** `700,100,1027` lost its last digit, and 700 went to account 102, with exit code 0.

**Cause.** A total that matched dropped every doubt.

**Fix.** Each doubt says whether its other reading would change the sum, and only those wait for a total. A cut reference, a split `limit` and `12,00` are refused whatever the total.

**Test.** `TestATotalVouchesOnlyForAmounts` fails on e0dc65d7.

**Cost.** A file whose last row could go on in an account or a reference needs its line end, even with a total.
