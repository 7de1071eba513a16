# review-3: after a power cut a voter called a replaced notary

**Found by** a model tester of the design.

**How it showed.** A notary was replaced, `node.json` was edited to match, and that notary was replaced too. After a power cut the voter waited for the dead one, and so did the log.

**Cause.** The address had two homes. Any setting that differed from the one noted in the appointment passed for a newer choice.

**Fix.** The log says which notary a voter has, and the setting names only the first. `tally notary replace` now also takes a notary that has only moved while the log stands, which needed an edit before.

**Test.** `TestTheSettingsNameOnlyTheFirstNotary` in `internal/notary/appointment`.

**Cost.** An edit of `notary` no longer changes the notary. `tally notary replace` does.
