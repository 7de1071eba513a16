# network-2: one message from a learner broke status, forget, revoke and resume

**Found by** a model tester of the voters' links and the learners' feed. There, one bit of an address was flipped.

It shares its cause, fix and test with [access-1](access-1.md).
