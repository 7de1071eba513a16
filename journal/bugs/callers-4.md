# callers-4: a voter that had moved could not be called over gRPC or JSON

Found by a model tester of the clients and connectors. It is the same bug as [tools-3](tools-3.md), which has the cause, the fix and the test.
