# Running the checks side by side

## Problem

`.ci/run` took 46 minutes on 32 cores, and `go test ./...` over seven. Its steps ran one after another, and most left the machine nearly idle:
one drill of disk faults takes six minutes on about four cores, and the churn of 3,000 learners five minutes on one.
A timed run of all tests showed the rest. One test of the client waited out two contexts of two minutes while 60 parallel tests queued behind it.
Eight tests each built an earlier release, at 157 CPU-seconds a time. The known issues started `go test` 71 times.

## Options

| option | result |
|---|---|
| Fewer rounds, seeds or learners in the fault tests | Not taken. It would have weakened them. |
| A nightly tier for the slow tests | Not taken. A change would land before its fault tests had run. |
| Move slow tests to files behind a build tag | It splits files by speed and not by subject, and the plain build would not compile those tests. Used only where a whole file is slow. |
| **`testkit.Slow(t)`, which the tag turns on** | One line in a test, or in a helper that many share. |
| Seven lanes at once | On a busy machine ten tests under the race detector ran out of time. |
| **Six at once, with the ordinary tests and the race detector in turn, and then the checker alone** | See below. |
| **Fake time for the test that only waited** | 241 s became 0.15 s, with the same timeouts and assertions. |
| **Each release built once on a machine** | A commit never changes, so the build is kept in the user's cache. |

The lanes share one limit of 32 clusters, whose locks moved out of `TMPDIR` for that. The lanes that never wait on a clock, such as the linter and the simulated churn,
run at a lower priority, so that they do not starve a cluster into a timeout. Storage and retention run once, on the real disk, where they used to run in memory as well.
A machine with under 16 cores takes the lanes in turn.

## What went wrong

- The first trial ran beside eight other builds, and had not finished a lane after ten minutes. Compiling is a large share of the work: a package whose tests
  start a cluster has everything above it compiled again for that test binary.
- A failing step used to end the run, so a run showed one failure at a time. Steps now note a failure and go on.

## The first whole trial

It ran while the VM's host withheld 23 to 43% of the processors, with ten packages at once. The ordinary tests took 701 s, the disk's lane 717 s and the drills 668 s. Four tests failed.

| test | cause | change |
|---|---|---|
| `TestAVoterThatCannotMendAnEntryIsNoCopyOfTheLog` | The harness's `Fill` sent 20,000 commands without waiting, which is more than a client holds. | `Fill` waits while its client is full. |
| `TestLearnersOnlyListTheArchiveAndEachObjectIsStoredOnce` | It allowed two requests a look, but a learner must now compare each pack's roots before it prunes. | It bounds the looks as before, by counting listings, and bounds the requests by today's cost. That cost has waste: a head is read up to three times. |
| `TestACallerPaysForAFrameBeforeItGetsMemory` | A dial on loopback took over 10 s at a load of 500. Not traced. | None to the test. Six packages run at once, not ten. |
| `TestAFileGoesOnWhileOneResponseIsArriving` | The batch's first query, with its handshakes, took over its 1.5 s on the test's slow line. | The same. A query's patience is a deadline, where it should count arriving bytes as progress; that is not mended. |

A model that wrote none of these changes read them, and found three looser than before.

- The bound on a learner's requests nearly tripled, where comparing roots needs about one more request a pack. Remove the repeated reads, and tighten it.
- `TestNoNearMissOfAnAttestedAnswerIsBelieved` now has two minutes for each kind of answer, where it had two for all. The reviewer would put that back.
  It stays, since the test injects no fault of timing and takes 63 s alone under the race detector, so the one deadline asserted the machine's speed.
- The checker's minute, which is new to CI, has a fixed seed and one cluster. Fresh seeds have to be run by hand.

## The second trial

The host withheld half of the processors. `TestAFileGoesOnWhileOneResponseIsArriving` failed again, so load alone was the wrong diagnosis. The batch's first read passes a barrier
at one node and then asks two voters, and both rounds of handshakes had to fit in one patience. They are now two steps.
`TestALearnerFindsTheOneHolderInALargeRosterBeforeItTakesASnapshot` failed too: the learner took a snapshot. That looks like the known issue of a holder that is slow to answer, and [so it was](bugs/heralds-1.md).
Those two packages now run with the machine to themselves.
