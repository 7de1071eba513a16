# consensus-6: a backlog that took over a second to cross the link stopped the log

**Found by** a model tester of consensus, marks, resume and successors.

**How it showed.** With one voter down and a link of 16 Mbit/s, four commands of 1 MB stopped all saving for good.

**Cause.** A value names a whole lane, and the peer must hold all of it at once. It dropped each unnamed batch a second after it came, so the first were gone before the last arrived.

**Fix.** A voter keeps a present lane's batches up to the first gap. Those past a gap still go, or they could fill the lane and keep the missing one out.

**Test.** `TestTwoVotersSaveABacklogThatIsSlowToCrossTheirLink` in `internal/testing/sim`, whose links now have rates. The testers' patches add the same rate and no longer apply; their test files alone were run, unchanged, and pass.

**Cost.** A voter that is behind may hold up to the lane's bound, 256 MiB, where it held a second's worth.
