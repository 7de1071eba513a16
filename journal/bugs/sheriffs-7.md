# sheriffs-7: `tally upgrade finish` passed beside notaries that give no veto

**Found by** a model tester of the notaries' fixes, as a lead.

**How it showed.** The upgrade finished while all notaries ran the fifth release, which keeps no certificate. No alarm said so.

**Cause.** The command asked only voters and learners for their builds.

**Fix.** It refuses while a notary is old, or is silent and not left behind by the flag. Afterwards, status raises `notary_outdated` for an old one.

**Test.** `TestAnUpgradeIsNotFinishedBesideANotaryThatGivesNoVeto` in `internal/testing/releases`.

**Cost.** The notaries must be upgraded first.
