# sextons-8: vanished seals were not saved again

**Found by** a model tester.

**How it showed.** The seals of a quiet cluster's archive were deleted. Nothing mended that, so it could not be audited.

**Cause.** Checks looked only at packs.

**Fix.** Each check of a voter asks for the newest seal, and writes it again.

**What is left.** Earlier seals, and a damaged one, are not saved again.

**Test.** `TestAVoterSavesVanishedSealsAgain` in `internal/retention`.

**Cost.** One request for each check.
