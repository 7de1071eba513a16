# inventory-6: `tally release` did not ask who else had the roots of packs

**Found by** a model tester, by reading the journal.

**How it showed.** In a test: three heads were lost, and two voters had no roots. The third voter's disk, with the last roots, was released. For its other half, see [public-100](public-100.md).

**Cause.** Only entries were compared.

**Fix.** Two other voters must read the root of each pruned pack of which the node has one.

**What is left.** `tally restore` replaces a voter's roots without asking.

**Test.** `TestADiskIsKeptForTheLastRootsOfLostPacks` in `internal/testing/oldcluster`.

**Cost.** Each reads its file of roots. Not measured.
