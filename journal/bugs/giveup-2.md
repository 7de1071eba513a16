# giveup-2: after a give-up, the recent ids could not be read from the archive

Partly fixed: a range that ends within about two horizons of the log's end still stops voters that have no other source of ids.

**Found by** a model fixer of storage, in a test of the store. It was not seen on real processes.

**How it showed.** If all three voters started from snapshots after `tally archive give-up`, the search for the recent ids ran into the gap, however old that was, and nobody voted.

**Cause.** The search went by the heads' spans of ids, and a lost pack may have held any.

**Fix.** An id is at most a horizon ahead of the log's time. So a seal whose certificate is a horizon older than the forgotten boundary clears all before it, and the search stops there.

**Why the rest stays.** A later gap may truly hold an id that is not yet forgotten. Voters that went on without it would book a resend twice.

**Test.** `TestASealShowsThatWhatWasGivenUpHadNoRecentIDs` in `internal/storage/archive`. `TestRecentIDsAreReadFromAnArchiveThatHasGivenOldOnesUp`, whose gap is recent, is expected to fail.

**Cost.** That search reads the seals of the last two horizons. Not measured.
