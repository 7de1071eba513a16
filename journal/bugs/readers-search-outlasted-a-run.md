# readers-search-outlasted-a-run: a slow look-up could call a booked reference unknown

- **Found by** a model tester that read the code (a lead of storage), and shown by a unit test.
- **How it showed.** A reader's search left out the runs that had over 1 s left in memory, and could take 3 s. The ledger then saw a gap, and could not say whether the reference was booked.
- **Fix.** The search is made again if a further run is needed by its end.
- **Test.** `TestAReadersSearchCoversARunThatLeavesMemoryMeanwhile`.
- **A second lead did not hold,** by a reading of the code. A view has no catalog just after a snapshot is installed, and a successor's ordering state knows of no claim, so a batch with no search would have been logged.
  But the state is retired before that view appears, and a session without its state gives its core nothing. The next one starts only once the state is loaded, and in a successor only after the inherited log.
