# purses-9: the second month of legs that share a fee was slow

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** A file of 100,000 lines, each with a salary and the same fee, took 57 s in its second month and 7 s in its first.
- **Cause.** For each movement in the history, the search counted every line that shared the fee.
- **Fix.** Before a file is begun, one command must have every part of the other, so lines are looked up by the rarest part. After that, lines that are found leave the lists, and two references are never held against each other.
- **Test.** `TestLinesThatShareAFeeAreNotAllHeldAgainstEachPayment` counts the comparisons. The seeded `TestTheSearchFindsWhatComparingEveryLineWould` holds the search against a plain one.
- **Cost.** One more index of a file's different lines, in memory. The tester's months took 6 and 5 s in one run, and 5 and 8 s in another.
