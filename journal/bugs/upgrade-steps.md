# upgrade-steps: the changelog's steps to version 6 broke working scripts

**Found by** a model that [followed them](../testing-the-upgrade-to-version-6.md), before any release had them.

**How it showed.**

1. After the switch, `tally open --owner bob` was refused, though the sixth release's `tally init` had made bob and he owned accounts.
2. At step 2, `tally upgrade finish --dry-run` listed no hold, and said that there was nothing to finish.
3. Scripts that step 3 had changed failed until the switch, on `--after`, `--to-be-invited` and an asset's `--decimals`.
4. The new `tally legs` refused whole amounts until the switch, and blamed the accounts.

**Cause.** The sixth release lists a key from `tally init` only once it is used or published, and version 6 knows owners by that list. The other three need nodes or rules that come at a later step.

**Fix.** The changelog has a step for `tally credentials publish`, and says when each of the others works. The message of `tally legs` names the unfinished upgrade.
`tally upgrade finish` does not publish by itself, since it does not otherwise need the operator's folder. Without the step, the open is refused and its message names that command.

**Test.** None in the repository. The first was repeated on real processes, with the new step and without it.

**Cost.** One more step.
