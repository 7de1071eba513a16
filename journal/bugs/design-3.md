# design-3: a voter's copy for queries answered from a wrong state

- **Found by** a model tester of the design.
- **How it showed.** After an adoption, or with a machine that reads the date, voters answered queries wrongly for good, with no alarm.
- **Cause.** The copy was replayed from a snapshot or from index 0, and checked by its results alone.
- **Fix.** It is restored from the applying machine's newest checkpoint, and its digests are compared at every checkpoint. One that differs raises `machine_faulty` and is made again (`mirror.go`).
- **Test.** `TestAVotersCopyForQueriesIsHeldToTheAgreedState` and `TestAVoterWhoseCopyForQueriesIsWrongRefusesThem` in `internal/replica`.
- **Cost.** A voter whose machine is not `Quick` keeps its last checkpoint, and a query that crosses one waits for its digests. Not measured. The ledger is not affected.
