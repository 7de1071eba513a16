# remitters-2: in a successor, `--waive-before` covered payments that came after it

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** The index was read in a cluster whose tail was then lost. A bill was paid by hand in the successor, below that index, and the same command paid it again.

**Cause.** The index was compared only with the log's end.

**Fix.** `tally bulk` refuses an index past the inherited entries unless `--read-in` names this cluster, as `return` does. A statement holds `--until` to a `--read-in` that is given. With none, `--until` and `balance --before` still mean this cluster's index.

**Test.** `TestAnIndexFromBeforeASuccessorCoversNoneOfItsOwnPayments` fails without the fix.

**Cost.** One more flag, in a successor.
