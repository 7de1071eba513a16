# totals-1: totals hid that an earlier page was one node's word

- **Found by** a model that reviewed the merge of the set-aside work. No release has it.
- **Cause.** `Totals` kept only the last page's `Verified`.
- **Fix.** It names the first node whose word it took.
- **Test.** `TestTotalsNameANodeOnWhoseWordAnEarlierPageRests` in `client`.
