# known-2: a voter never caught up if one frame took its link over half a second

**Found by** a model tester of the known faults and the runbooks.

**How it showed.** A voter that had been down for 6 s said `catching up` for good, on a link of 3 Mbit/s, or with 1 MB commands over a round trip of 300 ms.

**Cause.** A feed connection's patience covered a whole frame, of up to 1 MiB. Each try began the same frame on a new connection.

**Fix.** Every feed read times silence. A peer that is no voter must also keep to 32 KiB/s.

**Test.** `TestAReadWaitsForAsLongAsItsFrameKeepsComing` in `internal/feed`.

**Cost.** One more deadline is set for each read of the socket. Not measured.
