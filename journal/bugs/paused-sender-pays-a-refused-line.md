# paused-sender-pays-a-refused-line: a sender from before a refusal paid the line

- **Found by** a model tester, at 02f908de (clearing-10).
- **How it showed.** A paused `tally bulk` woke after a second run had been refused a line, and paid it.
- **Cause.** It began a new run, and the ledger compared the refusal with that run's start.
- **Fix.** From version 7 on the ledger compares it with the sender's first barrier. See [the decision](../a-file-and-its-correction.md).
- **Tests.** `TestASenderThatWasStartedBeforeARefusalDoesNotPayTheLine` and `TestFromVersion7OnARefusalEndsTheRunsThatWereAskedForBeforeIt`.
