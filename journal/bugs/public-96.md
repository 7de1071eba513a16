# public-96: restored voters that met the wrong notary forked the log

**Found by** a model tester of the public interfaces.

**How it showed.** Three restored voters reached each other's notaries for three seconds. They then passed for current, and a false `tally resume` forked the log.

**Cause.** An address stood in for an identity. On any notary's "unknown" a voter opened a new record, and never again asked about the one that would have said "stale".

**Fix.** A voter keeps its notary's name, and sends nothing to another. One that knows no name yet takes no notary that serves only other voters. A voter that does leave a record asks about it again at each start, until a newer key is listed, which covers a notary that ran on the wrong folder.

**Test.** `TestRestoredVotersThatFirstMeetTheWrongNotaryAreFoundOut` in `internal/ops/operator`, and `TestANotaryThatFirstRanOnTheWrongFolderStillFindsItsVoterOut` in `internal/testing/sim`. The simulator also draws notaries on the wrong folder. It does not model addresses.

**Cost.** One more round trip on each new connection to a notary. A notary of another name at the old address needs `tally notary replace`.
