# castellans-2: an unused token for `fay` takes the accounts of a later `fay+x`

No release has names with a `+`.

- **Found by** a model tester.
- **Showed.** An admin without the root key invited `fay`. The root then issued `fay+x`, whose account was paid. The old token joined and spent that.
  Also, `issue alice+new` needed no `--same-holder` after `alice` was revoked.
- **Cause.** The owner's name was marked as used, but only a new invitation looked at the mark. And the guard on a former holder looked at the whole name, not at its owner.
- **Fix.** An invitation records whether the root signed it. One that it did not is refused once the name is marked (`Holder.NeedsRoot`). The entry that marks the name also changes its row,
  so a join at a voter that lags conflicts with it; no test covers that race. `issue` and `invite` want `--same-holder` for an owner whose names are all revoked.
- **Tests.** `TestATokenForAnUnusedNameEndsWhenANameWithAPlusActsForIt` and `TestAFormerOwnersAccountsGoOnlyToTheSameHolderUnderANameWithAPlus`, both seen to fail without the fix. The tester's script passed once.
- **Cost.** An honest token for `fay` ends too, and the refusal says how to invite again. The folder has no record of enrolled holders. So `issue` may want `--same-holder` though one of those still acts for the owner.
  It did not want it if the owner only ever had invited names with a `+`, until [chamberlains-2](chamberlains-2.md).
