# doorkeepers-4: `tally bulk` stalled when another key of its name was revoked

- **Found by** a model tester of the fix of [revoked-1](revoked-1.md), which caused it.
- **How it showed.** A renewed user's old serial number was revoked during her run. That exited 3, and showed about 840 lines as refused. A second run paid each once.
- **Cause.** The lines in flight were denied before they reached the ledger, so the run kept its turn. The sender took them for the ledger's refusals, and went on past them.
- **Fix.** That denial has its own encoding. On it the sender begins again from what the ledger says.
- **Test.** `TestARunGoesOnAfterALineThatTheLedgerNeverGot` in `internal/ops/bulk`, seen to fail without the fix and pass with it. The tester's script passes.
- **Cost.** None.
