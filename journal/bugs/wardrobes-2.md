# wardrobes-2: `rotate-ca finish` deleted a live credential through a link

- **Found by** a model tester of the fix of [janitors-8](janitors-8.md), which had caused it.
- **How it showed.** The holder had renewed only in memory. The command exited 0, and the node could not restart.
- The cause, fix, test and cost are those of [wardrobes-1](wardrobes-1.md).
