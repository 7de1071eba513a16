# brokers-1: `--repeats` waived a payment by hand, for a post whose hold was in the same file

**Found by** a model tester, on 755a68b5, in 5 of 5 runs.

**How it showed.** A bill was paid by hand while January's batch was unfinished. February's file had a hold and a post for the same bill, and was sent with `--repeats jan`. It exited 0, and the bill was paid twice.

**Cause.** The ledger compares a post by its hold's accounts, so it answers zero while that hold does not stand. The sender took the zero for "no equal payment", and began its run with a waiver up to January's last line.
The same went for a hold that was placed only after a first run, since the batch keeps that waiver and its note of which histories were read.

**Fix** (`internal/ops/bulk/posts.go`). A post whose hold is in the file is also asked about as the transfer that it will make. A run that would widen its waiver, or vouch for histories, stops if a post's hold is neither booked nor in the file.

**Tests.** `TestAPostIsComparedByTheHoldThatItsFilePlaces` and `TestAPostOfAHoldThatIsStillToComeGetsNoWaiverUnseen` fail without the fix and pass with it. The tester's script passes.

**Cost.** Such a run makes one more query for each post. A mistyped hold then stops the whole file by name, where only its own line was refused.
