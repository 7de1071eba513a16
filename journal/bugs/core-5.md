# core-5: a restored voter never rejoined peers that had both been replaced

**Found by** a model tester of the core (agreement, links, marks and membership).

**How it showed.** After b and c were replaced by the runbook, a restored or wiped a dialled the retired machines for good, though both newcomers were connected to it.

**Cause.** A voter with an old log learns live addresses from the first frame of its peers' connections. That frame was made once for each link, and a newcomer opens its links while it still replays epoch 0.

**Fix.** Each connection makes its first frame when it begins (`links.hello`).

**Test.** `TestAWipedVoterRejoinsPeersThatWereBothReplaced` in `internal/voter`.

**Cost.** None. The frame keeps its format.
