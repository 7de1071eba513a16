# record-10: `FindTime` named an entry past its verified index

- **Found by** a model tester of clients' records of requests.
- **How it showed.** Asked for a time that it had to wait for, a node gave an entry beyond the index that its answer stated.
- **Cause.** The view was taken before the wait.
- **Fix.** It is taken again after it.
- **Test.** `TestATimeIsFoundWithinTheVerifiedIndex` in `internal/api`.
- **Cost.** None.
