# dials-5: a voter that borrows a large window of ids needs more memory than the sizing page allowed

Open: the page now has the measured figure, and the code is unchanged. There was no time left to try a fix or to write a test.

- **Found by** a model tester of the core.
- **How it showed.** With 11 million ids a returning voter peaked at 3.2 GB, where the page gave 1.9. With a full window it was 7.6 GB, against 3. At the default 2.4 million it does not matter.
- **Cause,** by reading: each of two hedged loans grows one slice, and the core builds its window beside that garbage.
