# herd-3: on a narrow link, a learner that had been down never caught up

**Found by** a model tester of the learners and their feed.

**How it showed.** On 32 Mbit/s, under a load that needed half of that, a learner was still 36 to 61 s behind 110 s after an outage of 20 s. Its link was full all the while.

**Cause.** The window for ranges shrank only on a delay that a dropping queue does not show, so it grew to 32 MiB. Late ranges were asked for again and no longer counted, and one timeout shortened the patience for all the others.

**Fix.** The window grows no further than the bytes that have arrived in the last 0.4 s and two round trips, and shrinks to that when answers are slow. An abandoned range counts for as long again as it was waited for. A timeout never shortens the patience. A range still cannot be cancelled, since that would be a new message.

**Test.** `TestRangesDoNotFloodANarrowLink` in `internal/feed/route`. `TestRangesFillALongWideLink` guards the other side.

**Cost.** In that test's simulation, a link of 40 MB/s with a round trip of 500 ms brings 5% less in its first minute. Not measured on real links.
