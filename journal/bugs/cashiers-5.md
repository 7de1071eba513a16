# cashiers-5: under GNU `timeout`, a booked payment could print nothing, not even its id

- **Found by** a model tester of the clients and connectors.
- **How it showed.** With answers delayed, 1 to 3 in 100 runs of `timeout 0.8 tally transfer --json` were booked and died in silence. It was so at 9bca2f6 too.
- **Cause.** `timeout` signals the process and then its group, and a second signal ended the process at once.
- **Fix.** Signals within a second of the first count as that one.
- **Test.** `TestASignalThatComesTwiceAtOnceLetsASubmitReport` in `internal/ops/cli` fails without the fix. It skips if the machine stalls for a second between its signals. The tester's script passes.
- **Cost.** A second Ctrl-C forces an exit only after a second.
