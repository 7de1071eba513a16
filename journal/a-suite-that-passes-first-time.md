# A suite that passes the first time

**Problem.** Several tests failed now and then, and nobody knew which were the product's fault. The whole suite was run once on a
32-core VM that other work had pushed to a load of 900, and each failure was traced.

| Failure | Cause | Change |
|---|---|---|
| Flipped bits: "no good copy", in 2 of 22 runs | The repair worked, but patched only the file. The newest megabyte is read from the write buffer, which stayed damaged. No certified entry was lost. | A patch changes the buffer too. |
| None; found on the way | A peer refused a whole block for one damaged entry, so three nodes with different damage in one block could not mend each other. | A peer lends the entries before its damage. |
| A log lost its end with no alarm | One of the label's three copies lagged by a turn after a clean stop. The test's damage spares only one copy, which could be that one. | A clean stop brings every copy up to date. |
| A damaged index with no alarm | The test's tile was in the cache, so the test passed only if it did its damage within the scrub's first 5 s. | The test's log is longer than the cache. |
| An empty mount point was written to | A voter looked at the facts only every 250 ms, and claimed the place within that time of its becoming the archive. | It looks again before it claims. |
| "Too busy", `REFUSAL_FULL`, expired filler | Refusals that tell a user to try again. | The tests try again. |
| About 20 tests: "the barrier has not come back" | Hundreds of nodes synced to one disk, and nothing was certified for over 5 s at a time. | See below. |

**The wrong guess.** The first suspect for "no good copy" was the peer's refusal of a whole block. That fault was real, but not this one:
the message had no cause joined to it, so every fetch and every patch had succeeded.

**The shared disk.** Longer timeouts would hide real stalls, and the 5 s that a node waits for a barrier is the product's. CI now keeps the
files of its parallel steps in memory and runs fewer packages at a time. Little is lost, since tests cut the power on a traced disk and
never on the real one. The full disk faults and the lab's run still use the disk, and so does a plain `go test ./...`.
