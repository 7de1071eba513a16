# folders-1: commands reported success on a folder that was not what they were told

- **Found by** a model that went through the known losses, on 8b2565ed.
- **Showed.** `tally successor fence` with a mistyped `--data` made that folder, said "The voter's signing keys are erased", and exited 0. The true keys remained. `tally audit` called an archive with no label sound.
- **The rest of the kind,** found by reading. With another stopped voter's `--data`, `fence` erased that voter's keys. `release` judged one node's disk by another's folder, and `restore --overwrite` asked the wrong two voters before it deleted a log.
  `fence`, `found` and `restore` took a place with packs and no label for the archive, though no node would. `audit` of a node's settings read the folder that the node had left.
- **Cause.** Each command had its own checks, and a data folder did not say whose it was.
- **Fix.** A node writes its name into a data folder once its start is accepted. One function, `checkIsItsFolder`, comes before every command on such a folder. It goes by that name, or by a voter's keys where only an earlier release has run.
  It also refuses a folder with no log, unless the node last ran there, since a wiped survivor may be fenced. `fence` speaks of erased keys only if there were some. Every command that relies on an archive asks for its label.
  A model tester then found that `fence` took a notary for a learner, made a log in its folder, and exited 0. It now refuses.
- **Left.** The first release wrote no label, so an audit demands none of a log that has not passed the switch. A learner's folder in which only an earlier release has run does not show whose it is. Nor does a stale copy of the node's own folder differ from the true one.
- **Tests.** `TestNoCommandWorksOnAFolderThatIsNotItsNodes` and `TestAnArchiveWithNoLabelIsNotSound`.
