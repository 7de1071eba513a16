# heirs-1: `found` called a successor's sound archive tampered with

**Found by** a model tester of the successor's fixes.

**How it showed.** A successor archived 20,000 payments and was lost. The only copy left was from before its first entry. `found` advised giving the payments up.

**Cause.** Only the survivors' certificates could show that a successor had worked, so the archive was opened under its ancestor's genesis.

**Fix.** A seal shows it too, whether `fence` or `found` sees it. The carried blocks then cross the ancestor's eras, with [stand-in certificates](heirs-2.md) where the old ones are lost.

**Test.** `TestACopyFromBeforeASuccessorInheritsItsArchive`.

**Cost.** `found` reads the newest seal once more for each successor that it might pass over.
