# sextons-8: vanished seals were not saved again

**Found by** a model tester.

**How it showed.** The seals of a quiet cluster's archive were deleted. Nothing mended that, so it could not be audited.

**Cause.** Checks looked only at packs.

**Fix.** Each check of a voter asks for the newest seal, and for one other in turn, and writes again what is damaged. An earlier seal that is gone is written again only before a gap, since elsewhere a later one proves the same packs.

**Test.** `TestAVoterSavesVanishedSealsAgain` and `TestAVoterSavesEveryDamagedSealAgain` in `internal/retention`.

**Cost.** Three requests for each check.
