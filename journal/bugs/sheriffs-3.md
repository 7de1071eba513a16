# sheriffs-3: a restored voter waited for a notary that an edit had replaced

**Found by** a model tester of the notaries' fixes. No release had it.

**How it showed.** Under the fifth release a notary was changed by an edit of `node.json`. After the upgrade, its voter was restored from an earlier backup, and called the dead address for ever.

**Cause.** That release logged the edit under the number of the first appointment, so the peers' row was not newer than the backup's.

**Fix.** Between two appointments of one number, the one that the settings name wins, as it did in that release.

**Test.** `TestTheSettingsDecideBetweenAppointmentsOfOneNumber` in `internal/notary/appointment`.

**Cost.** None.
