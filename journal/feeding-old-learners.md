# Feeding learners of the last release

**Problem.** The stripes replaced the relay tree, and a learner of 536a348 takes the log only through that tree. A rolling upgrade under load
showed that neither order worked. With the voters first, every learner refused barrier reads from the last voter's restart until its own,
which for hundreds of branches is hours. `tally status` exited 0 meanwhile. With the learners first, each refused all reads, since it
could send no nonce to an old voter.

| option | why not, or why |
|---|---|
| Document an order: one voter, all learners, the other voters | It works, but keeps a voter on the old build, under which restores can fork the log, for as long as the slowest branch takes. No learner could go back afterwards. |
| Keep the whole tree beside the stripes | About 2,500 lines, for one upgrade. |
| Feed every old learner straight from a voter | 400 copies of 40 MB/s. |
| **A voter is only the tree's top** | It gives two full and four thin slots, and sends everyone else on to their holders. Old learners do the rest as they always did. About 250 lines, which stop serving at the switch. |

The voter also takes the subtree's census, so status lists those learners and `tally upgrade finish` refuses while any is left.

**Result.** With 15 learners and two clients at about 1,000 transfers a second, every node was upgraded, six were taken back and upgraded again, and the
cluster was switched. No submit or barrier read failed, the slowest submit took 19 ms, and both balances were exact. With retention on, it was 77 ms.

**Left.** An upgraded learner still needs one upgraded voter, so the runbook says voters first.
