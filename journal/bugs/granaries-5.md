# granaries-5: `replace` released the last sound copy of a damaged object

**Found by** a model tester of the newest fixes of storage.

**How it showed.** Voter c kept the whole log, and the others pruned. One bit flipped in the archive. Voter c was replaced, and the command said that its disk was no longer needed.

**Cause.** `replace` went by the voters' checks, which list objects and do not read their entries.

**Fix.** It releases the disk only if a seated voter holds the whole log. Otherwise it says to keep the disk until `tally audit` of the archive has passed.
It cannot ask what the outgoing disk holds, since that voter may be dead, nor read an archive of any size within its timeout. The audit also covers the wait for a round of checks, so `keep_seconds`, which no release had, is gone.

**Test.** `TestAnOutgoingVotersDiskIsKeptUntilTheArchiveIsAudited` in `internal/testing/oldcluster`.

**Cost.** In a pruned cluster each replacement takes an audit before the old disk goes. `replace --json` has `given_up`.
