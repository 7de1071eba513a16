# design-7: `Memory.Append(0)` halted every node

- **Found by** a model tester of the design.
- **How it showed.** An empty command stopped all nodes at the next checkpoint, with an alarm that blamed the disk.
- **Cause.** It added a part that the size did not reach.
- **Fix.** An access of no bytes touches no part. Digests that do not fit their snapshot are `machine_failed`.
- **Test.** `TestAnEmptyAccessChangesNothing` in `machine`.
- **Cost.** None.
