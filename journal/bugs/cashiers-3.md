# cashiers-3: `--skip-paid` sent the whole rest of an interrupted file

- **Found by** a model tester of bulk files.
- **How it showed.** A batch was interrupted, and one salary paid by hand. `--skip-paid` then sent some 27,000 lines that had never been refused, that salary among them, and exited 0.
- **Cause.** With the first attempt unfinished, the flag was ignored and the attempt resumed, under the batch's waiver.
- **Fix.** The run is refused, and says to finish the file without the flag. That run now stops for the salary ([cashiers-2](cashiers-2.md)).
- **Test.** `TestARetryDoesNotFinishAnInterruptedFile` in `internal/ops/cli`.
- **Cost.** None.
