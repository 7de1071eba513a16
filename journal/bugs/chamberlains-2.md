# chamberlains-2: a new name for an owner needs no --same-holder after a revocation by serial number

- **Found by** a model tester of the rule that a former owner's accounts go only to the same holder.
- **How it showed.** `u` joined by a token and was paid. Its only key was revoked by serial number. `issue u+new` and `invite u+new --dir` then passed without `--same-holder`, and the new name spent `u`'s money. Both take the root key. After a revocation by name, both refuse.
- **Cause.** The voters looked for a revoked or marked name, and here the owner's row only loses its key. `issue` looked only at the folder, which has no record of a holder that joined by a token.
- **The same mistake elsewhere.** `issue` also missed an owner whose only names had a `+` and were invited. The voters took a lapsed token, or a monitor under the owner's name, for somebody who still acts for that owner.
- **Fix.** One rule, `enrol.CheckOwner`, reads the log's list of holders. The voters apply it to an invitation, and `issue` to the list that it already fetched. It needs no new entry, so it holds for owners who left earlier too.
  The folder's own check stays, for when the log cannot be asked. Where the voters issue, `issue` of a client then wants `--same-holder` anyway.
- **Tests.** `TestAnOwnerThatOnlyTheLogKnowsHasLeftHoweverItWasRevoked` holds the former expected failure's case and two more, and was seen to fail without the fix. `TestAnOwnerHasLeftOnceNoClientActsForIt` has the rule's table.
- **Cost.** Where the log cannot tell, `--same-holder` is wanted for an owner that never had a key: if its only token was for another name with a `+` and has lapsed, or was from an admin who has been revoked.
