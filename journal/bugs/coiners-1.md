# coiners-1: running voters saved on late, or never, after the archive went back

- **Found by** a model tester.
- **How it showed.** The archive went back to 3 packs under running voters, which held about 45 later ones. An idle cluster saved none in 120 s. A busy one waited about a second for each pack, with an alarm that urged a give-up.
- **Cause.** A check stays with the first loss, and rewound the saving only if that began inside the node's log. Otherwise only a new pack led back, one pack a step.
- **Fix.** When a loss begins before its log, a full node lists the first group of its own log, and rewinds to the first pack that is missing there. It does so when the loss is new, and then once a minute.
  If that is its first whole pack, it rewinds only once it has saved that one, so a node with no roots keeps its place.
- **Not taken.** To rewind whenever the reported loss reaches into the log misses one that begins in an earlier group, since a report ends with its group. To look at every check cost more requests than `TestALostObjectThatNobodyHoldsIsNotPolledFor` allows.
- **Tests.** `TestARunningNodeSavesItsPartOfALossThatBeginsBeforeItsLog` fails without the fix and passes with it. `TestARunningNodeThatCannotSaveItsPartOfALossKeepsItsPlace` guards the node with no roots. The tester's script passes, idle and busy. No test has a log of several groups.
- **Cost.** A listing and a few reads a minute, while such a loss stands.
