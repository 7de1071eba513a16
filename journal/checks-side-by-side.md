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
| **Six at once, with the ordinary tests, the race detector and the checker in turn** | See below. |
| **Fake time for the test that only waited** | 241 s became 0.15 s, with the same timeouts and assertions. |
| **Each release built once on a machine** | A commit never changes, so the build is kept in the user's cache. |

The lanes share one limit of 32 clusters, whose locks moved out of `TMPDIR` for that. The lanes that never wait on a clock, such as the linter and the simulated churn,
run at a lower priority, so that they do not starve a cluster into a timeout. Storage and retention run once, on the real disk, where they used to run in memory as well.
A machine with under 16 cores takes the lanes in turn.

## What went wrong

- The first trial ran beside eight other builds, and had not finished a lane after ten minutes. Compiling is a large share of the work: a package whose tests
  start a cluster has everything above it compiled again for that test binary.
- A failing step used to end the run, so a run showed one failure at a time. Steps now note a failure and go on.
