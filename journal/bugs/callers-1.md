# callers-1: under an errgroup, saved payments ended with `ErrExpired`

- **Found by** a model tester of the clients and connectors.
- **How it showed.** One call's error cancelled the group, the other calls matched it, and a payer paid again. `Movements` skipped accounts likewise.
- **Cause.** Interrupted calls wrapped `context.Cause`.
- **Fix.** `ended` wraps the context's error and gives the cause as text. Every interrupted call goes through it.
- **Test.** `TestAnotherCallsErrorAsTheCauseOfAContextMatchesNothing`.
- **Cost.** `errors.Is` no longer finds a context's cause in the client's errors.
