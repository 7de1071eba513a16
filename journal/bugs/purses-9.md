# purses-9: the second month of legs that share a fee is slow

Open: it costs only time, and tests assert no speed.

- **Found by** a model tester of the last fixes to bulk files.
- **How it showed.** A file of 100,000 lines, each with a salary and the same fee, took 57 s in its second month and 7 s in its first.
- **Cause.** For each movement in the history, the search counts every line that shares the fee.
