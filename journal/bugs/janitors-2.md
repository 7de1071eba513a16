# janitors-2: a lagging voter's file kept the archive's unsealed packs out of a successor

- **Found by** a model tester of the operator's tools. It is what was left of [legacies-2](legacies-2.md).
- **How it showed.** The archive had every pack and no seal, a pruned thin learner had 20,328 entries, and a voter 223. `found` offered only to give up the rest. Without the voter's file it kept all.
- **Cause.** It read packs under a thin learner's certificate only if no full node survived.
- **Fix.** It does so after a full survivor's log too.
- **Test.** `TestALaggingVoterKeepsNoUnsealedPackOutOfASuccessor` in `internal/ops/successor` fails without the fix. The tester's script passes.
- **Cost.** One more reading of those packs, where `found` would have refused.
