# herd-5: with 128 or more heads the sealer changed for ever

**Found by** a model tester of learners and their feed.

**How it showed.** With 130 learners that could only dial out, the sealer changed more than once a second.

**Cause.** Twice the number of heads was worked out in eight bits.

**Fix.** It is compared as an `int`.

**Test.** `TestOneVoterKeepsSealingHoweverManyHeadsThereAre` in `internal/feed/route`.

**Cost.** None.
