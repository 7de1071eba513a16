# money-3: a mended or re-sorted file paid a booked line again

- **Found by** a model tester, on the paths of money.
- **How it showed.** With two equal lines of which only the second was booked, the mended file paid it again under `--skip-paid`. Legs in another order were no overlap.
- **Cause.** A line was known by its place among equal lines, and by the order of its legs.
- **Fix.** The ledger keys a line by its own command, with legs sorted, and remembers its file. Contents never skip a line. See [bulk-files.md](../bulk-files.md).
- **Test.** `TestALineOverlapsAnotherFilesWhateverItsPlaceOrTheOrderOfItsLegs`, `TestLinesOfVersion2StillOverlap`, `TestALineThatVersion2BookedAfterAnEqualRefusalOverlaps`, `TestAFixedExtendedOrResortedFileIsNotPaidAgain`.
- **Cost.** It is a rule of version 3 of the ledger, so it holds once `tally upgrade finish` has been run. Speed not measured. Lines that version 2 booked stay known only as it knew them: the command asks for the next count too, which doubles its queries, and cannot find their legs in another order. A mended file may hold no booked line.
