# attics-1: a node with no `retain` never saved a given-up pack from its `set-aside/`

**Found by** a model tester of the newest fixes of storage and the archive.

**How it showed.** A node came back after a give-up, took a snapshot, and set the last copy of a payment aside. It never saved that pack, no node served the payment, and no alarm stood.

**Cause.** Without `retain`, set-aside logs were reviewed only while a voter missed objects, which a give-up ends.

**Fix.** A full node also reviews them once the log or the archive tells it of any give-up. Under rules 1 the log tells of none, so a learner with its own `archive` setting lists `given-up/` itself.

**Test.** `TestANodeWithNoRetentionSavesWhatWasGivenUpFromALogThatWasSetAside` in `internal/storage/store`, and `TestUnderTheFirstRulesALearnerSavesAGivenUpPackThatItHasSetAside` in `internal/testing/oldcluster`.

**Cost.** After a give-up, a node with a set-aside log lists that part of the archive at most every five seconds, and has an alarm if it cannot, until the folder is deleted.
A full learner whose archive the log does not name lists `given-up/` once a minute. Not measured.
