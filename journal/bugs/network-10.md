# network-10: a learner could reset its own limit on nonces

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** Over 400,000 nonces were logged in 2 s, where the share was 836.

**Cause.** The share followed each link's own word of its forest, and a changed share made a new, full limiter.

**Fix.** The share goes by name, from both forests, and a limiter is changed in place.

**Test.** `TestANamesShareOfNoncesIsTheSameWhateverItsHellosSay` in `internal/feed/mesh`.

**Cost.** None.
