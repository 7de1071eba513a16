# herds-1: with a little loss and jitter, a restarted voter never caught up

- **Found by** a model tester of faults on long and lossy paths. The third release does it too.
- **How it showed.** With 0.5% loss and up to 8 ms of jitter each way, a voter that was stopped for 6 s fell further behind, at 600 commands/s. Its source's socket stayed on CUBIC.
- **Cause.** A socket moved to BBR only while its round trip was within 4 ms of the least ever seen. Jitter passed for a queue.
- **Fix.** A wait of up to 20 ms, or a quarter of the round trip, counts as jitter while between one in 2,000 and one in 20 of the recent packets are resent.
  CUBIC fills a link with fewer losses than that, and more are a sign that a short queue overflows. The tester's voter is now ready after 6.0 s at 100 ms each way, and after 1.8 s at 14 ms and 3,000 commands/s.
- **Test.** `TestJitterKeepsNoLossyConnectionFromBBR` in `internal/net/tcp` fails without the fix.
- **Cost.** On a full link with a queue under 20 ms, a connection may now take BBR's larger share. A catch-up over 100 Mbit/s with a queue of 10 ms, at 2,000 commands/s, was run three times each in turn:
  the median command took 31 to 33 ms before and 31 to 34 ms after, and the worst 73 and 55 ms. Other programs' flows on such a link were not measured.
- **Limit.** Jitter beyond those bounds still passes for a queue.
