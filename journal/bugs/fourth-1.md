# fourth-1: the test of a slow path made `tally bulk` fail on a slow line

- **Found by** a model tester of the round's last fixes.
- **How it showed.** Over one uplink of 256 to 400 kbit/s, `tally bulk` exited 3 with "no line was saved for 10s".
- **Cause.** The fix of [readers-1](readers-1.md) copied 256 KiB down the same full line, which doubled the time of the request before it.
- **Fix.** `client/narrow.go` copies 16 KiB first, and goes on only if that has its receipts within 250 ms.
- **Test.** `TestCopiesLittleDownALineThatHasNoRoom`.
- **Cost.** A client stays on a slow path, and tries again each minute, while the other voter needs over 250 ms for the sample.
  The sample is made of whole commands, so it is larger than 16 KiB if they are.
