# heirs-5: a survivor that took a snapshot in a stalled successor was refused

**Found by** a model tester of the successor's fixes.

**How it showed.** Founding again failed with `unknown membership epoch`, if the old cluster had had a change of membership.

**Cause.** A snapshot replaces a store's handovers with those since the successor's genesis, and the file was checked against the ancestor's genesis alone.

**Fix.** `found` and `fence` start from the ancestor's memberships as the later genesis lists them (`History.Ancestor`).

**Test.** `TestASurvivorThatTookASnapshotInAStalledSuccessorIsFoundedOnAgain`

**Cost.** None.
