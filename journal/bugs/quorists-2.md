# quorists-2: a pruned voter that had lost only its index erased its signing key

- **Found by** a model tester of the core.
- **How it showed.** With one voter down, another was killed under load and started without `index/`. It called its folder "new, wiped or restored", the log stopped, and `tally resume --without` refused. Nothing was lost.
- **Cause.** A store that lacks old ids follows the feed before the process's first core. There was no origin yet, and a nil origin holds nothing. So the first block with the voter's own signature counted as forgotten (R13), though the journal had the vote.
- **Fix.** `followUntil` first takes the origin that a core would start from, by building one that never runs, and judges each block against it. So it stores only what a core would store. The origin still holds nothing if the log is a snapshot with no block, or the journal is empty, damaged, another cluster's or from before a loss. The first core takes its origin as before.
- **Test.** `TestBeforeItsFirstCoreAVoterForfeitsOnlyForASignatureThatItHasForgotten`. Its other cases show that a forgotten signature erases the key before its block is stored. On real processes the tester's script failed before the fix and passed after it, and a voter that was restored with its notary, and without `index/`, still gave up its key.
- **Cost.** Such a start reads its journal once more.
- **A lead, from the code alone.** The first core's origin includes the blocks that were fetched before it, as it would after a restart. So a forgotten signature that none of those blocks bore is not found out later. That was so before the fix too.
