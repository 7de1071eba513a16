# rotation-2: a later rotation kept a thief's backdated key that an earlier release had listed

- **Found by** a model that was fixing [access-4](access-4.md), by reading.
- **How it showed.** `rotate-ca finish` did not revoke the key.
- **Cause.** A voter of 9bca2f6 did not log which root a key came from, so that was guessed from a date that the thief chose.
- **Fix.** Nothing is guessed. The upgrade to [the list of keys](../listed-keys.md) refuses until the operator has kept or dropped each logged key that came by no invitation and is in no record, and a rotation ends only after that.
- **Test.** `TestAnUpgradeListsTheKeysThatItsOperatorApproves` in `internal/credentials/enrolment`. The expected failure tested the guess itself, which is gone.
- **Cost.** `tally upgrade finish` takes the root key.
