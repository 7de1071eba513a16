# laggard-1: a lagging learner held its reads, and kept adding barriers to the log

- **Found by** runs on separate machines, and with 105 learners on four cores.
- **How it showed.** Reads got no answer for seconds. A herd's barriers made the log that it had to catch up with.
- **Cause.** Each of a read's waits could take 5 s, however far behind the node was. A nonce was repeated every 200 ms, though it could come back only with the rest of the log.
- **Fix.** The replica measures its lag, by the log's time and its own clock. A barrier tells how far that clock is ahead. While it lags it has one nonce on its way, and repeats that only once its log has passed the place, or after 10 s. Repeats back off, with jitter. Once it has lagged for 3 s, a read waits for 0.1 s, unless the learner has just started or will be current in time.
- **Wrong tries.** Refusing at a lag of 1 s failed a learner that was only changing its sources. Refusing at a lag of 3 s let one that stayed 2.5 s behind hold reads past their deadlines. And timing a repeated barrier from its last copy made lag pass for a wrong clock, since the first copy comes back.
- **Result.** With 85% of one learner's time withheld at 30,000 commands/s, over 1% of plain reads timed out under the second of those. Now none did: 391 of 6,296 reads were refused, and the slowest answer took 3.7 s.
- **What is left.** A read can wait during the first 3 s of a lag, and one that needs the disk waits for the disk.
- **Tests.** Those in `internal/replica/lag_test.go`.
