# drovers-5: streams stayed with a retired voter

- **Found by** a model tester of the clients.
- **Showed** with `Config.Nodes` listing one voter, which was then replaced. `Tail` and `Movements` were silent for a minute, and failed.
- **Cause.** Only single reads asked for handovers after a failure.
- **Fix.** Streams do too, by the same code (`seekVoters`), when their node stands still or lacks the entries.
- **Test.** `TestStreamsLeaveTheirOnlyListedVoterOnceItHasRetired`, which fails without the fix.
- **Cost.** One small call for each such failure.
