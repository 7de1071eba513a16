# drovers-7: with `--json`, a killed sender had paid and shown no id

- **Found by** a model tester.
- **Cause.** The id was left out so that standard error stayed one JSON document.
- **Fix.** The id begins that document, and the outcome ends it. A line of its own would have broken programs that parse all of it.
- **Test.** The `--json` case of `TestAnInterruptedCommandDoesNotPassForDone`.
- **Cost.** A command that succeeds now prints `{"id": ...}` on standard error.
