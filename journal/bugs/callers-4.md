# callers-4: a voter that had moved could not be called over gRPC or JSON

Found by a model tester of the clients and connectors. It is the same bug as [tools-3](tools-3.md), which has the cause, the fix and the test.

Where the voters issue no certificates, a move to another host now has a renewal as its last step. The tester's script also calls before that step, where only the root key could help. A copy that renews after each move passes, and fails on 9bca2f6.
