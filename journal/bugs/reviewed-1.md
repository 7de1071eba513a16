# reviewed-1: three slips that 8b2565ed refused were paid under the true total

- **Found by** a model that ran the reader's deleted tests against the new reader, with the totals that their writers meant. No release had it.
- **How it showed.** `7000,101,500,５００` and `7000,101,500,5.0e2` paid account 101, where 101,500 was meant. `Rent, February` with a no-break space in Windows-1252 was paid under the reference `Rent`.
- **Cause.** The search for a second reading knew only the amounts that the reader takes, and only UTF-8's no-break space.
- **Fix.** It folds wide digits, reads any exponent, and knows that space.
- **Test.** `TestAFileWithAStrayCommaOrQuoteIsRefusedUnderItsTrueTotal` in `internal/ops/bulkfile` failed on those three rows.
