# network-11: a learner that had once been thin was reported as a liar

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** A peer that fetched its old entries found no attachments, and accused it.

**Cause.** A learner went by its setting, and not by what it had stored.

**Fix.** A learner refuses a full peer a range in which an entry lacks its attachment, in both feed protocols.

**Test.** `TestALearnerServesNoFullOneTheEntriesThatItKeptThin` in `internal/feed/mesh`.

**Cost.** A learner parses each entry of a range that it serves to a full peer. Not measured.
