# chamberlains-1: a token of the last release is refused after the upgrade

- **Found by** a model tester of the fix of [castellans-2](castellans-2.md), which brought it.
- **How it showed.** The last release had invited a name with `--dir --same-holder`, after a key of that name was revoked by its serial number. After the upgrade the token was refused, with advice to invite again. That works.
- **Cause.** The last release did not log whether the root had signed an invitation, so such a token looks like the one that castellans-2 must end.
- **Not fixed.** Where Tally cannot tell, it refuses. The changelog has the step, and the security notes now say exactly which tokens end.
- **Test.** None.
