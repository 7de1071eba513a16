# ledgerbook-6: a power cut early in an upgrade takes `--no-witnesses`

Open: it is the price of [witness-5](witness-5.md), which was a fork.

**Found by** a model tester of the core. Nothing on an earlier build's disk tells a current learner from one that has just copied from restored voters.
