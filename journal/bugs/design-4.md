# design-4: a query's answer was read after the lock had gone

- **Found by** a model tester of the design.
- **How it showed.** Under load, a client got another client's row.
- **Cause.** The node kept the machine's slice, and encoded it later.
- **Fix.** It copies the answer under the lock.
- **Test.** `TestAnAnswerDoesNotChangeWithTheState` in `internal/replica`.
- **Cost.** One small copy for each query; not measured.
