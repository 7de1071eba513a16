# stress-2: two voters with slow syncs or a long link saved almost nothing

**Found by** a model tester of full disks, slow disks and long links.

**How it showed.** In the simulator, with one voter down and syncs of 3 s, no receipt came for 39 s. With a round trip of 6 s, none came for 95 s.

**Cause.** Two causes. A step's patience counted a sync as at most 2 s, so voters hedged and repeated faster than their disks could answer. And a peer's signature was dropped after a second, before this voter's own was durable or its slot decided.

**Fix.** Patience counts syncs of up to 30 s, and the signatures of an open slot stay while it is open.

**Test.** `TestTwoVotersSaveEveryFewSyncsOrRoundTrips` in `internal/testing/sim`.

**Cost.** While both of a quorum's disks are slow, a lost message is repeated later: after two of their syncs.
