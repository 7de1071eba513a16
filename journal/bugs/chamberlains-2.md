# chamberlains-2: a new name for an owner needs no --same-holder after a revocation by serial number

- **Found by** a model tester of the rule that a former owner's accounts go only to the same holder.
- **How it showed.** `u` joined by a token and was paid. Its only key was revoked by serial number. `issue u+new` and `invite u+new --dir` then passed without `--same-holder`, and the new name spent `u`'s money. Both take the root key. After a revocation by name, both refuse.
- **Cause.** `ownerHasLeft`, in `enrolment/draft.go` and in `site/site.go`, looks for a revoked or marked name. Here the owner's row only loses its key.
- **Not fixed.** It was found too late for an attempt. The voters could also count an owner whose row has no key and no token.
- **Test.** `TestAnOwnerWhoseOnlyKeyWasRevokedByItsSerialNumberHasLeft` is an expected failure.
