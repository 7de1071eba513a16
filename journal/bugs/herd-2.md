# herd-2: one in three learners that started with `--peer` never joined the roster

**Found by** a model tester of learners and their feed. There, the link was to the seed.

It shares its cause, fix and test with [herd-1](herd-1.md).
