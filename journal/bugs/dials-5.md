# dials-5: a voter that borrows a large window of ids needs more memory than the sizing page allowed

Fixed in two steps. The tester's script was not run after the second.

- **Found by** a model tester of the core.
- **How it showed.** With 11 million ids a returning voter peaked at 3.2 GB, where the page gave 1.9. With a full window it was 7.6 GB, against 3. At the default 2.4 million it does not matter.
- **Cause.** Each of two hedged loans grew one slice, which left several times its size in garbage.
- **Fix.** A loan stays in the batches that it came in, and each is let go once it is stored. The script gave 4.4 GB before and 2.2 GB after, in one run each on shared cores. A full window was not measured again.
- **The second step,** after the [work that is set aside](../a-larger-id-window.md). Two loans still held 112 bytes an id, and one at a time would bring back [gauges-1](gauges-1.md).
  Each now waits in a file beside the snapshots, with a checksum for each frame. The next start deletes one that a kill has left.
- **Tests.** `TestALoanOfIDsLeavesLittleGarbage`, which fails with one growing list. `TestTwoLoansOfIDsFitTheMemoryThatIsAllowedForTheWindow` was an expected failure until the second step. `TestAnIDThatChangesInItsFileIsNotStored`.
- **Cost.** Up to 112 bytes of disk an id while the loans last. No format or message changes.
