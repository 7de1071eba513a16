# forks-3: a learner lost its veto if the network came up late

**Found by** a model tester of forks and notaries.

**How it showed.** All voters and notaries were restored, and the network came up 6 s after them. They went on before a running learner could object.

**Cause.** The 2 s for witnesses counted from the core's start, and passed while nobody could be reached.

**Fix.** Only time in which both peers are heard counts. A call to the archive that began before that is made again.

**Test.** `TestAWitnessHasItsTimeOnceTheNetworkIsUp` in `internal/testing/sim`. The archive's second call has no test of its own.

**Cost.** The log goes on 2 s after the voters hear each other, where it was 2 s after the last one's start.
