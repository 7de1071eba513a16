# liars-8: two learners' false refusal was final

**Found by** a model tester, on real processes of e0dc65d7 beside a mock learner.

**How it showed.** Two learners answered `permission_denied`, and reads of the caller's own account exited 1.

**Cause.** Any second node settled a refusal.

**Fix.** `settlesRefusal` takes a voter, for reads and tails alike, unless the reader is `Alone`.

**Test.** `TestLearnersAloneSettleNoRefusal` fails on e0dc65d7.

**Cost.** With several learners listed and no voter in reach, a true refusal is reported as unavailable, with its text.
