# Wrong payments that the ledger cannot stop

Each of these has a test in `ledger/knownbugs_test.go` that shows it. The fixes below were reasoned through, and none was built.

| Case | Fixes considered | Why none was taken |
|---|---|---|
| A reference is paid again after `dated=0`, `--keep-forgetting` or `--without-entries` | Delete the setting. Keep a hash of each text. Refuse every unknown reference of that owner. | The setting is the only way on when references outgrow the voters' disks, and a hash is the space that it frees. A text that is nowhere has the bytes of a new one, so refusing it stops the owner for good. The upgrade [no longer gives any up unasked](bugs/upgrade-waived-forgotten-texts.md). |
| Before version 6, a forgotten text is booked under a later date, and raw bytes post a hold by a reused index | Change those versions' results. Have voters take no commands before version 6. Have them refuse posts by index in a successor. | Released logs must replay as they did, and voters must agree with the old build until the switch. Taking no commands would stop a rolling upgrade from version 5. A voter cannot see `read_in` in raw bytes, so it would also strand the true holds that the upgrade waits for. |
| A first try from a fast clock is booked once its refusal has been dropped | Drop no refusal. Keep dropped ones in a filter. Raise the floor further. Put them in the runs on disk. | Refusals cost their sender nothing, so the first lets any client fill every node's memory. A filter [fills, and then displaces every first try](a-retry-names-its-refusal.md), and so does a high floor. With bounded memory the try has the bytes of a new payment. The runs would do, but they never change, while each refusal replaces the one before. That needs a search for the newest of many rows, and lets refusals fill the disks. |
| A payment is split below the threshold | A budget for each day. | Two halves have the bytes of two bills. A budget is [another rule](approvals.md), which one more day passes too. A threshold of 0 is the fix. The one case that the ledger can see, within a command, [is fixed](bugs/legs-pass-threshold.md). |
| Credit from before an asset's approver is drawn | Keep the approver's tenure with each limit, as with a mandate. | Naming an approver would then stop all payments on credit, and every settlement, until each limit was approved again. And it would protect nothing: until it names the approver, the issuer can create the same money outright. |
| The issuer settles a cycle with other legs than its net | Keep each member's position in the state. | A cycle may end at any past index, and the state has only the present, so cycles would have to be closed by a command and every payment would write a further row. The issuer could still send the same legs as `legs`, under the same mandates. Those mandates, and their approvers, are the real bound. |
