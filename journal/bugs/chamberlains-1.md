# chamberlains-1: a token of the last release is refused after the upgrade

Open.

- **Found by** a model tester of the fix of [castellans-2](castellans-2.md), which brought it.
- **How it showed.** The last release had invited a name with `--same-holder`, after a key of that name was revoked by its serial number. After the upgrade the token was refused, with advice to invite again. That works.
  A second model repeated it on real processes, from e0dc65d7, with a client of `tally init` that was revoked before anything was published. After a revocation by name the same token joined.
- **It is a bug.** A token is promised to be good for one join, and this one was made as its release's manual says. The changelog's step is no fix. Nothing is lost, and nobody gets in.
- **Cause.** `Holder.NeedsRoot` ends every token for a marked name unless the root signed it. It does not ask whether the mark came before the invitation or after it.
  The last release took no signature for any invitation, with or without `--dir`, so its token looks like the one that castellans-2 must end.
- **Why it is open.** One fix was worked out on paper, and not built. The last release marks no name that has a row, so its marks are older than its tokens, and today's `markUsed` changes the row of a token that it ends.
  So an invitation without a tenure could be spared until its row is changed. But a successor can get a mark from a CA file or a reminder, with no change of the row.
  A token for `fay` would then join though `fay+x` was issued in the lost entries, which is castellans-2 again. The fix must first end tokens wherever a mark arrives.
- **Test.** `TestAnEarlierReleasesTokenForAUsedNameOutlastsTheUpgrade` is expected to fail. It judges such a row, and runs no earlier release.
