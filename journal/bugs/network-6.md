# network-6: a relay that dropped nonces made most barrier reads fail

**Found by** a model tester of the voters' links and the learners' feed.

**How it showed.** At ten reads a second, 160 of 200 got no answer.

**Cause.** Only the very same nonce counted as sent again, and each new read made a new one.

**Fix.** A node repeats a nonce whenever its oldest is 200 ms overdue, and a learner's own nonces then keep to the other way for 5 s. Those that it passes on do not.

**Test.** `TestNoncesKeepToAnotherWayOnceOneWasDropped` in `internal/feed/mesh`.

**Cost.** Up to five more nonces a second while barriers are slow.
