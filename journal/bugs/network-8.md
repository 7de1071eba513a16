# network-8: a parent that answered no range hid the voters

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** A learner that was 100 MB behind stood still beside three idle voters.

**Cause.** A peer whose four requests had all run out still counted as a holder, so no voter was asked, and it could be asked for no more.

**Fix.** Such a peer is no holder, and its dead requests no longer keep a learner from asking for an idle log's certificate.

**Test.** `TestALearnerTurnsToAVoterWhenItsParentsRangesHang` in `internal/feed/mesh`.

**Cost.** None.
