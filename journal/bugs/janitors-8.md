# janitors-8: `found` passed over a user's folder that was a symbolic link

- **Found by** a model tester of the operator's tools.
- **How it showed.** `bank/users/admin` kept the old genesis, so `tally resume` said that the nodes belong to another cluster.
- **Cause.** It asked whether the entry itself was a folder.
- **Fix.** It follows the link.
- **Test.** `TestAUsersFolderThatIsALinkGetsTheNewGenesis` in `internal/ops/successor` fails without the fix. The tester's script passes.
- **Cost.** None.
