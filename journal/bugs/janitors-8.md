# janitors-8: `found` passed over a user's folder that was a symbolic link

- **Found by** a model tester of the operator's tools.
- **How it showed.** `bank/users/admin` kept the old genesis, so `tally resume` said that the nodes belong to another cluster.
- **Cause.** It asked whether the entry itself was a folder.
- **Fix.** It follows the link. So do the commands that write `ca.pem` and addresses into the holders' folders, and `resume`'s search for learners, which had the same mistake and now share the code.
- **Test.** `TestAUsersFolderThatIsALinkGetsTheNewGenesis` in `internal/ops/successor` fails without the fix. The tester's script passes.
- **Cost.** None.
