# folders-2: a learner ran on a voter's data folder, and a notary on another notary's

- **Showed.** Started with a stopped node's folder as its `--data`, a learner served from that folder and wrote there.
- **Cause.** Only a voter checked whose folder it was given, by the signing keys. The name that each node leaves in its folder was read only by commands such as `backup`.
- **Fix.** A learner or notary whose `--data` differs from its settings makes the same check as those commands.
- **Left.** A folder that the settings themselves name is taken as it is, since that is how a node is seeded with a copy.
- **Test.** `TestNoLearnerOrNotaryStartsOnAnothersFolder`.
