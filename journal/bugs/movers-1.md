# movers-1: two moves of an archive in opposite directions deleted both copies

- **Found by** a model tester, on real processes. It was never released.
- **How it showed.** After `--keep` both folders have the label. `tally archive move x y` and `tally archive move y x` were started together, as by an operator who corrects the order in a second terminal.
  In 3 of 60 tries one or two objects were then in neither folder, and twice one of the commands exited 0.
- **Cause.** A move deletes an object just after it has read the copy. Nothing kept that copy from being deleted for the same reason.
- **Fix.** A move locks each folder that it changes, and refuses if another holds it. The lock ends with its process.
- **Not chosen.** To look at the new place's label before each deletion only narrows the gap, since the other move labels the old place again. A mark in place of a lock cannot tell a killed move from a paused one.
- **Beside it.** A killed writer leaves a hidden `.unfinished-` file. Each later move out of that folder exited 6, and named a folder that `ls` shows as empty. A move now deletes those files.
- **Left.** A file server whose locks are local to each host does not keep apart two moves on two hosts.
- **Tests.** `TestNoMoveRunsBesideOneInTheOtherDirection` and `TestAMoveDeletesWhatAKilledWriterLeftUnfinishedAndNoOtherHiddenFile`.
