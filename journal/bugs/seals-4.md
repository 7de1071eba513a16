# seals-4: a voter that catches up feeds a revoked learner for about a second

Open: no fix was tried.

**Found by** a model tester of the fixes to credentials, in 6 of 14 turns. The feed relies on the periodic check of connections. The manual had just claimed more, and was corrected.
