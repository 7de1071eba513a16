# wires-6: `tally bulk` never found the voters behind a learner that was cut off

- **Found by** a model tester of the clients and connectors.
- **How it showed.** After the voters had moved, it named only their old addresses and exited 3.
- **Cause.** It took the handovers of the first node that answered, and then asked only the voters that those named.
- **Fix.** It finds them by a barrier, which only a node that is current can pass.
- **Test.** `TestARetiredVoterKeepsNoClientFromTheSeatedOnes`, which now sends a file too.
- **Cost.** One barrier for each run.
