# placers-1: `tally post` and `void` said that no credential can have the placer `alice+x`

- **Found by** a model tester. Both exited 2, though `tally find hold` took that name. `--payee`, `--owner` and `tally mandate` gave the same false reason.
- **Cause.** As in [scriveners-1](scriveners-1.md), a credential's name was taken where its owner is meant. The ledger's message was older than names with a +.
- **Fix.** `--placer` takes the name's owner, as `--submitter` does. Every other name with a + in a command, also in a file or a request, is still refused, and the message now names the owner to give.
  A mandate for `bob+till` would be one for all of `bob`, so Tally does not guess.
- **Test.** `TestANameWithAPlusActsForItsOwner` was seen to fail without the fix and pass with it.
- **Cost.** None.
