# search-without-total: a false search let a payment be returned twice

- **Found by** a model's review of the merged ledger, with a test. No release had it.
- **How it showed.** 10 were returned of a payment of 5, after a search that had the payment's row and not the row of its total.
- **Cause.** A payment with no returns has no such row either.
- **Fix.** The payment's row in a run has a bit that says that it has a total. Without that total the return is `too_old`.
- **Not covered.** A search that invents a row, or shows an older one. Totals that stay in memory would end that, but need a bound that refuses returns. [A second voter](false-search-passed.md) now stops those.
- **Test.** `TestAFalseSearchReturnsNothingTwice` failed without the bit.
