# false-search-passed: one voter's false search booked a reference twice

- **Found by** a model that listed the limits of 02f908de (known-4). The manual admitted it.
- **How it showed.** A voter whose search missed a row sent its batch to one that lacked the run, or whose disk took over 10 ms. The reference was booked again, and only `search_refuted` and an audit told afterwards.
- **Cause.** A voter passed every search that it could not repeat at once, so that a wiped voter beside a dead one would not stop the log.
- **Fix.** [Two voters make each search](../two-voters-make-each-search.md) before a second signs it.
- **The same mistake elsewhere.** A row that named a run outside the search was compared with nothing, and a search that did not parse passed. Both are now refuted.
- **Test.** `TestAFalseSearchBooksNothingBesideAVoterThatLacksTheRuns` and `TestSlowChecksPassATrueSearchAndNoFalseOne` book the repeat if an undecided search passes.
  `TestAKillBesideAVoterThatLacksRunsStopsOnlyReferences` stops the log if no second is asked. `TestSearchesInAClusterThatIsMixedWithTheSixthRelease` runs beside 02f908de.
- **Tests that were replaced.** `TestAFalseSearchThatAWipedVoterHadToPassIsFoundOutOnceItHasTheRuns` demanded that the search pass, and `TestAWipedVoterPassesNoSearchOnItsMakersWord` demands the opposite.
  `TestAnAuditFindsAFalseSearch` demands `too_old` again. It now offers the search to two signers first, since the ledger alone cannot tell, and then forces it into the log for the audit.
