# clients-15: one learner's "permission denied" failed every read

- **Found by** a model tester of the clients.
- **How it showed.** True nodes were next in the list, and the liar stayed the favourite.
- **Cause.** A refusal from any node was final.
- **Fix.** A refusal is final from a seated voter or a second node, for tails too. It makes no node the favourite. The refusal of the only node listed stands if no voter answers. Likewise, a statement whose pages do not start where a learner said asks a voter for the rest.
- **Test.** `TestOneNodesRefusalEndsNoRead`, `TestALearnersFalseMarksStopNoStatement`.
- **Cost.** A true refusal takes a second node's time, and a query that panics reaches two.
