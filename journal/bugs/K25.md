# K25: a flood of invalid commands delayed other streams

Partly fixed: a new connection's first read is still free, and a test's one silent connection has no known cause.

**Found by** the project's own tests, under the race detector: see [a suite that passes first time](../a-suite-that-passes-first-time.md).

**How it showed.** An honest stream waited behind 1.5 million invalid commands.

**Cause.** One goroutine reads all framed streams, and shares its time by bytes. Two bytes make an invalid command.

**Fix.** Beyond a small allowance, all streams share 100,000 invalid commands a second, and each is not read until its turn.

**Test.** `TestFloodsOfInvalidCommandsShareOneSmallRate` in `internal/api`.

**Cost.** A flooding stream's own valid commands wait too.
