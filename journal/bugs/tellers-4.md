# tellers-4: a corrected file did not take over

- **Found by** a model tester.
- **How it showed.** The later sender waited while the first paid the wrong account.
- **Cause.** A run needs the present chain, which a moving run keeps changing.
- **Fix.** A later sender of another file first ends the run (`rivals.go`). The displaced one prints no counts of the other file.
- **Test.** `TestACorrectedFileTakesOverFromSendersThatAreMoving`. The unchanged script and its control pass.
- **Cost.** A wrong file under the same name stops a good run, which must be started again.
