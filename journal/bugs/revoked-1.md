# revoked-1: a command that a voter took before a revocation was booked after it

- **Found by** a model that was fixing [access-2](access-2.md), by reading. A model tester (locksmiths-8) showed that the first fix failed once the name had another key.
- **How it showed.** A voter took her command while its peers were down, and was paused. They returned and logged her revocation. The voter went on, and her account was opened.
- **Cause.** The sender was checked as a command entered a voter's lane, and lanes are ordered later. An entry names its submitter, and not the key.
- **Fix.** Applying denies a command whose name has no listed key. A revocation also puts the name in doubt, until each seat has logged that it knows of it, which empties that seat's lane of earlier commands.
  Meanwhile a command of that name counts only behind a voucher: a facts entry in which its voter says which version of the name's row it had seen. So the name's next key works at once, even while a voter is away.
- **What lost.** A key in each entry would change every leaf, which released clients compute themselves. A voucher in every batch would cost all users an entry per batch for ever. Waiting for the third voter would stop a reissued name while one is down.
- **Test.** `TestARevokedKeysCommandIsDeniedThoughItsNameHasANewKey` in `internal/credentials/enrolment` was seen to fail without the fix and pass with it. Beside it are `TestEveryRevocationOfAKeyPutsItsNameInDoubtUntilAllLanesAreClear`, and the rule's own test in `internal/state`.
- **Cost.** Rules 5, and three small entries for each such name. While a voter is away, 16 bytes for each of its commands and an entry for each run of them.
  When one of a name's two keys is revoked, the other's commands that are in flight at that moment are denied too, since nothing tells them apart.
