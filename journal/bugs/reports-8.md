# reports-8: a learner whose connections died behind a balancer never dialled again

**Found by** a model tester of failures that operators of similar systems have met.

**How it showed.** After forwarders forgot their flows, the learner was still unfed 200 s later.

**Cause.** A mesh link counted as cut only once TCP had timed out, and a forwarder acknowledges everything.

**Fix.** Every link that a node has called, a voter's too, is pinged after 2 s of silence and dialled again 4 s later. The ping is a range that no log has, which 9bca2f6 answers as well, so it needs no switch.

**Test.** `TestALearnerReplacesLinksThatABalancerHasForgotten` in `internal/feed/mesh`.

**Cost.** An idle link carries two small messages every 3 s.
