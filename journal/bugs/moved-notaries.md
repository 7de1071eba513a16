# moved-notaries: `tally notary replace` exited 3 though it had worked

**Found by** a model tester of the notaries' fixes.

**How it showed.** After all six nodes had moved, the command waited out its time for the first two seats.

**Cause.** It waited for the voter to vote, which needed the other seats' notaries too.

**Fix.** It ends once a notary that has only moved has taken up its voter's record, and names the seats that the log still waits for.

**Test.** `TestNotariesThatMoveInAPowerCutNeedNoWord` in `internal/ops/operator`, which now demands exit code 0.

**Cost.** None.
