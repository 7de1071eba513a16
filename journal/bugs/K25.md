# K25: a flood of invalid commands delayed other streams

**Found by** the project's own tests, under the race detector: see [a suite that passes first time](../a-suite-that-passes-first-time.md).

**How it showed.** An honest stream waited behind 1.5 million invalid commands. A test's one silent connection was seen once too, and has no known cause.

**Cause.** One goroutine reads all framed streams, and shares its time by bytes. Two bytes make an invalid command.

**Fix.** Beyond a small allowance, all streams share 100,000 invalid commands a second, and each is not read until its turn. That left each new connection one free burst.
So a name pays for each stream's first flood, and for its last when it closes, and its new streams are not read meanwhile.

**Tests.** `TestFloodsOfInvalidCommandsShareOneSmallRate` and `TestNewConnectionsShareTheSmallRateOfInvalidCommands` in `internal/api`.

**Cost.** A flooding stream's own valid commands wait too, and so do new streams under its name.
