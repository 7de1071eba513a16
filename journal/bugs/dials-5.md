# dials-5: a voter that borrows a large window of ids needs more memory than the sizing page allowed

Partly fixed: the peak is halved, but is still over what the page allows for the window alone. The tester's script still fails.

- **Found by** a model tester of the core.
- **How it showed.** With 11 million ids a returning voter peaked at 3.2 GB, where the page gave 1.9. With a full window it was 7.6 GB, against 3. At the default 2.4 million it does not matter.
- **Cause.** Each of two hedged loans grew one slice, which left several times its size in garbage.
- **Fix.** A loan stays in the batches that it came in, and each is let go once it is stored. The script gave 4.4 GB before and 2.2 GB after, in one run each on shared cores. A full window was not measured again.
- **What is left, and why.** Two loans hold 112 bytes an id, and a voter's collector allows up to 1 GB more. One loan at a time would bring back [gauges-1](gauges-1.md).
  Storing ids as they come would leave a copy on the disk, and in later loans, for each try that fails. A temporary file would do, but needs care for kills and full disks; it was not tried.
- **Tests.** `TestALoanOfIDsLeavesLittleGarbage`, which fails with one growing list. The rest is the expected failure `TestTwoLoansOfIDsFitTheMemoryThatIsAllowedForTheWindow`.
- **Cost.** None known. No format or message changes.
