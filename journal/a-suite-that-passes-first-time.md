# A suite that passes the first time

**Problem.** Several tests failed now and then, and nobody knew which were the product's fault. The whole suite was run once on a
32-core VM that other work had pushed to a load of 900, and each failure was traced.

| Failure | Cause | Change |
|---|---|---|
| Flipped bits: "no good copy", in 2 of 22 runs | The repair worked, but patched only the file. The newest megabyte is read from the write buffer, which stayed damaged. No certified entry was lost. | A patch changes the buffer too. |
| None; found on the way | A peer refused a whole block for one damaged entry, so three nodes with different damage in one block could not mend each other. | A peer lends the entries before its damage. |
| A log lost its end with no alarm | One of the label's three copies lagged by a turn after a clean stop. The test's damage spares only one copy, which could be that one. | A clean stop brings every copy up to date. |
| A damaged index with no alarm | The test's tile was in the cache, so the test passed only if it did its damage within the scrub's first 5 s. | The test's log is longer than the cache. |
| An empty mount point was written to | A voter looked at the facts only every 250 ms, and claimed the place within that time of its becoming the archive. | It waits for a barrier before it claims; see below. |
| "Too busy", `REFUSAL_FULL`, expired filler | Admission took a pause for an overload. | Admission was mended, and the tests are strict again. |
| About 20 tests: "the barrier has not come back" | Hundreds of nodes synced to one disk, and nothing was certified for over 5 s at a time. | See below. |

**The wrong guess.** The first suspect for "no good copy" was the peer's refusal of a whole block. That fault was real, but not this one:
the message had no cause joined to it, so every fetch and every patch had succeeded.

**The shared disk.** Longer timeouts would hide real stalls, and the 5 s that a node waits for a barrier is the product's. CI now keeps the
files of its parallel steps in memory and runs fewer packages at a time. Little is lost, since tests cut the power on a traced disk and
never on the real one. The full disk faults and the lab's run still use the disk, and so does a plain `go test ./...`.

## The second hunt

CI then refused the work for one test in a thousand. This time every step of CI was repeated, on cores that other work kept at a load of 100 to 400.

| Failure | How often | Cause | Change |
|---|---|---|---|
| `TestDeadlinesFreeAReaderAndAWriter` | 7 of 500, under the race detector on two cores | The test's. Its wait read two statuses, and joined the backlog before the first packet to the count of packets after it. | It waits for each buffer in turn: 0 of 1,500. |
| `FuzzAnswers` | After 161 inputs | The test's. It took the empty answer for an account that is not open for a leak. | That answer must be empty, and any other still fails. |
| `FuzzAnswers`, `FuzzApply` | After about 25,000 and 19,000 inputs | The tests'. They knew only the first encoding. | They demand the exact outcome for the second too. |
| `TestDeafStreamsHoldUpNoReceipt` | 4 of 6, under the race detector at a load of 200 to 400 | The product's. One goroutine reads all clients, and spent three quarters of a bad command's cost on wording its refusal. The honest stream waited behind 1.5 million of them, until it was closed as idle. | Refusals are worded when they are sent. The test takes 10 CPU-seconds, not 24. |
| Five tests at once, all with `unavailable` | 1 of 7 runs of the race step | Starvation. Some 25 clusters ran under the detector on a share of cores at a load of 270, where a sync to memory took 2.5 s. Nodes gave up after their own limits, as they should. | Fewer clusters at once; see below. |
| `TestEveryAbuseAtOnceIsRefusedAndHurtsNobodyElse` | 2 of 3, under the detector on starved cores; 0 of 5 before handshakes were put on the schedule of long reads | Most likely that change: the honest user's handshake timed out. In the other failure its connection went silent, and no separate cause was found. | Handshakes no longer wait on that schedule. |
| `TestAVoterJoinsByTokenAndAWipedOneStillLinksUp` | Once; 8 of 50 in a test aimed at it | The product's. After a voter is revoked, those that it certified take up to 2.5 s to renew, and `delegate` believed none of them meanwhile. | It waits for them: 0 of 30. |
| `TestVotersWhoseFoldersAreRemovedStopAndGiveNoReceipt` | Once | The product's. The voter stopped, but a sync of the folder met the loss first and did not name it. | Every change that finds a name missing looks at the folder's lock file. |
| An empty mount point was written to | 1 of 2, once a test aimed at it | The product's. The second look at the facts helped only a node that was current. One that was new, wiped or behind still claimed the place. | A node labels nothing until a barrier has come back. |
| `TestAVoterThatLacksAFileOfItsLogDoesNotCountAsVoting` | Three times, on starved cores | The product's: [steady-1](bugs/steady-1.md). | Status names the lost files of a voter that is behind. |
| `TestNoPaymentIsLostToAnyRunOfFaultsOfTheArchiveAndTheLog` | Once, on starved cores | Not proved. One command was refused under a horizon of 5 s, which by reading takes a stall of that long. It did not repeat. Starved fills of a pack took up to 4.6 s. | The pack goes in eight parts, with no retry. A stall of 5 s still fails the test. |
| `TestAHerdReplacesConnectionsThatAnOutageHasCut` | Once | The test's. A link closed between being listed and being cut. | That link is left out. |
| `TestDeafStreamsHoldUpNoReceipt`, again | Once, under the detector at a load of over 100 | The test's. Its honest stream never pinged, and was closed after a minute while receipts were still coming. | A command sent after 30 s carries a ping. A receipt that sticks before then fails it as before. |

**Fuzzing is the step that fails by chance.** CI gives each target 2,000 random inputs, so an assertion that is out of date fails once in
many runs. Reading the targets did not show those three, and `tools/fuzz.sh 100000x` did. Run that after any change to a format.
Dropping the step would have made CI deterministic, but it is what found them.

**Clusters at once.** `go test` runs as many packages as there are cores, and as many tests in each: 16 clusters on four cores, and over a hundred on 32.

| Option | Verdict |
|---|---|
| Longer limits | They would hide real stalls. |
| Files in memory | Kept for CI's parallel steps. It does nothing for the README's command. |
| A lower `-parallel`, set by the test kit | Not built. It bounds one package, and the disk is shared by all. |
| Places, as file locks that all test binaries share | Chosen: two for each core, and 32 at most, since a disk does not grow with the cores. Under the race detector a cluster gets two cores. A test waits for one before it makes a cluster, so none of its limits is running yet. |

Copies of a test binary that share a temporary folder share its places. Pinned to two cores each under the detector, they take turns at one place, which once passed for a hang.

The suite takes about 25 CPU-minutes. No package has more than a tenth of that, so there was no one thing to make cheaper.

**Ten runs on four busy cores.** At 01864f2, ten runs of `go test ./...` went side by side on VMs, each on four cores beside two spinning processes, with a cold cache and a real disk.
They took 13 to 20 minutes. None was clean. The registry example failed in each, since those VMs had no module proxy and our copy of the modules lacked one that it needs.
In two, SeaweedFS found a port taken: those hosts hand out ports from 16,384, and the test took its own from 20,000. It now takes them from 14,000. Nothing else failed.

## Pauses and delays in the client, the nodes and the feed

The tests of those packages were repeated in three ways: with their processes stopped at random for up to 1.5 s; on a build of Go's runtime that sleeps
for up to 0.1 s at rarely reached locks, channel operations and `go` statements; and, for the feed, with both on one core beside eight busy loops.

| Failure | How often | Cause | Change |
|---|---|---|---|
| `TestAStreamOfManyAccountsYieldsBeforeItHasReadThemAll` | In three runs of the suite | The product's. A first page counted as progress only with the seek after it, so a stream could give up on a node that was answering. The test also needed a quick node. | Each page and each seek counts. The test's reader has the suite's patience. |
| Three tests of the feed that open a source | 7 of 8 on the one core | The tests'. They only need a source, but opened it within the product's 2 s. | They allow two minutes. |
| `TestALearnerThatComesLateTakesOverFromTheVoters`, `TestVotersServeNoneOfAWideGapThatALearnerHolds` | 3 of 8 there, and 1 of 6 on eight cores | The tests'. A voter leaves a learner that is too slow for a second, as it should. | They run in simulated time over pipes, as does the third of their kind. Each fails with its own planted fault. |
| Two tests of the `Fetcher` | 8 of 8 on the one core, once those were mended | The tests'. It gives a node 2 s to answer. | All three of its tests run in simulated time. |
| `TestAFullIDWindowStopsOnlyNewCommands` | Not seen; found by reading | It needed a refusal within 1 s, and its checks within 9 s. | 5 s and 26 s. |
| A proved read behind a barrier, at a new learner | 1 of 120 clusters | It came while five clusters were slow in the same seconds, so most likely the host's. A node waits 5 s, and a single read is not repeated. | None. Such a stall still fails any test that makes one read. |

**Fuzzing.** 15 times CI's inputs, and then 15 s for each target, found nothing. `FuzzSpoiledObjects` takes 45 ms an input, and got about 20 minutes instead.
By Go's source, "context deadline exceeded" needs a limit of time, and CI gives a count. Go does fail an input that takes 10 s.
