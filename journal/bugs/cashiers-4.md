# cashiers-4: an unset, unquoted variable made the next flag a value, and a dry run paid

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `tally bulk pay.csv --batch $MONTH --dry-run` paid a paid file again, as the batch `--dry-run`. `--memo $NOTE --id=X` lost its id, so a repeat paid twice.
- **Cause.** The parser takes any next word for a value.
- **Fix.** Every command refuses a separate value that is one of its own flags, with exit code 2.
- **Test.** `TestAFlagIsNotTakenForTheValueOfTheOneBefore` in `internal/ops/cli` fails without the fix. The tester's script passes.
- **Cost.** A memo such as `--json` must be written with `=`.
