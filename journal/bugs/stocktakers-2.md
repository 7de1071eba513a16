# stocktakers-2: a torn copy of an earlier release's learner passes for the voter's own folder

Open: no fix was tried. It is a case of [keepers-5](keepers-5.md), whose expected failure has the other.

- **Found by** a model tester of that fix.
- **How it shows.** The pruned folder of a running learner of 9bca2f6 is copied over an upgraded voter's. With the archive away, the voter is ready at once.
- **Cause.** The copy is damaged, so only the name counts. That learner wrote none, so the voter's own stays in place.

**Since then.** It has been ended at its cause: see [one rule for deletion](../one-rule-for-deletion.md).
