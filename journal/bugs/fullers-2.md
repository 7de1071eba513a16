# fullers-2: after a close, a corrected file no longer stopped an earlier sender

**Found by** a model tester of the fix of [weavers-2](weavers-2.md), which caused it, in 3 of 3 runs.

**How it showed.** A batch was closed by hand. A sender reached the cluster, and a corrected file whose lines were all paid was run after it. The earlier sender still paid the line that was left out.

**Cause.** The later sender left a closed batch alone, and so recorded nothing.

**Fix.** It closes the batch again, which a sender finds whether or not it had reached the cluster.

**Tests.** `TestAFileThatIsWhollyPaidStopsAnEarlierSenderAfterACloseToo` fails without the fix and passes with it. The scripts of both finds pass.

**Cost.** One entry for each such run. A sender that starts while it is under way may exit 4, and can be run again. The next tester showed that in 7 of 7 runs (dyers-1), and advised keeping the fix, since the old bug paid a line.
