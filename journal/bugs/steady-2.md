# steady-2: ids that took over 10 s to list could never be borrowed

**Found by** a model tester of the core, by reading. A unit test showed it. No real cluster with a full window was run.

**How it showed.** A voter that started from a snapshot timed out on each lender, and could vote again only once it had read the ids from the archive.

**Cause.** The lender listed every id before it sent one, and the borrower waits 10 s for a frame.

**Fix.** Frames go out while the listing runs. A listing that fails part way ends in a refusal, which every release takes in place of any frame.

**Test.** `TestIDsAreBorrowedHoweverLongTheyTakeToList` in `internal/replica/snapshot`.

**Cost.** None to the protocol. Speed not measured.
