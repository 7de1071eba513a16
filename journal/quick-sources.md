# Fetching from whichever source is free

## The problem
With 400 learners on separate VMs, the restored voter was back after 18.5 s, against 4.0 to 4.5 with eight. It waited 9.5 s for its seven sources, whose hosts withheld up to a third of their CPU.
With 100 learners it waited 4.0 and 3.7 s, of 14 and 15.

| cause | how we knew |
|---|---|
| Sources took equal turns, so the slowest set the pace. | By reading, and the model below. |
| Dropping a source cost more than keeping it. The others had each been asked for 16 turns, and a request cannot be taken back. They sent all that, it was thrown away, and they sent it again. | In the model a sound source sent 1,350 MB of a log of 630. A comment had said that a request replaces the one before. |
| A lap ended at the size of the source that lagged most. | In the model the fetch stopped at four fifths of the log. |
| One paused source used up the learners' second of waiting, and the voter then turned to the bare quorum. | On real processes, below. |
| Voters named learners at random, though most were catching up themselves. | In one run only one of the seven was of use. |

## The rule
A free source takes the next range, the quickest first. Each has two at a time, of about 120 ms at its pace and at most 8 MiB. One that finds no new range takes the rest of the first that is late:
one that takes three times what it would need itself. A voter does so only after a second. The messages are unchanged, so any release can serve. Learners fetch by [other code](a-striped-feed.md), which is unchanged too.

The model runs the real sender and receiver in simulated time, where applying is free. Two sources send 100 MB/s each, and five more are as the row says. The log has 600,000 entries of 1 KB. `assign_test.go` is a smaller form.

| the five others | equal turns, s | now, s |
|---|---|---|
| none | 3.2 | 3.2 |
| send 25 MB/s | 3.8 | 2.1 |
| send 5 MB/s | 19.4 | 2.9 |
| are paused | 17.4 | 3.2 |
| pause after 30 MB | 14.6 | 2.5 |
| hold four fifths of the log | stops there | 1.4 |
| forge | 16.5 | 3.2 |
| overstate their size | ends in an error | 1.0 |

The price is bytes that come twice. From two unequal voters they rose from 0.5 to 0.9%, and from seven sources over one full link from 0.6 to 3.1%.
The model has a certificate for each 100 KB, and a log with fewer wastes more, since each range runs on to one. A fetch also holds up to 24 MiB for each source, where it held 16.

On real processes, voter a was away for 19 s at 4,000 commands/s of 4 KB, and two of six learners were paused as it came back. Both builds ran at once, one run each, on a very busy host.

| | equal turns | now |
|---|---|---|
| it votes after, s | 10.0 | 6.3 |
| entries from the two working voters | 97,261 | under 2,000 |

In a harsher scenario a new half of four learners was paused for 400 of each 470 ms, on four shared cores. **That showed no clear gain:** 13.6 and 12.7 s before, and 13.5 and 11.4 after.
In the 13.5 the voter still gave up on the learners after one bad second, for a voter's stream that was no quicker.

## Options
These ran in the model at 60 MB/s and 400,000 entries, with five sources at a quarter of that rate.

| option | s | MB sent, for 418 | |
|---|---|---|---|
| Late ranges before new ones, anywhere or only near the log's end | 3.4 | 653 | The slow sources' work is all wasted. We had expected shorter waits for the next block, and they were no shorter. |
| New ranges first, all of one size | 2.5 | 489 | The wait for a paused source grows as the others' rate falls, towards the second after which learners are left. |
| **New ranges first, sized by each source's pace** | 2.3 | 436 | No wait was over 0.5 s, at 20 to 100 MB/s. |

Cancelling a request would save the bytes of a range that lost its race, but needs a new message.

## Whom voters name
First come the learners that report a lag of at most 250 ms, or are among the best quarter, in a random order. Taking the best seven would let seven liars always be named. This was not timed.

## What is left
- **The voter's own work.** It took 3.8 to 7 s of those three catch-ups, at 210,000 to 290,000 entries a second. So 5 s is out of reach on such hosts even with no waiting, and so is gaining on 300,000 commands/s.
- **The end, when all learners are late.** With 100 learners the bulk was followed by 4 and 8 s of searches, short fetches and a voter's paced stream.
- None of this has run on separate machines.

## Learners that never caught up
In the two runs with 100 learners, two never caught up, and one seemed to stand still for 84 s. None had stopped. The two had about two thirds of their CPU withheld, and their logs grew to the end, at 12,000 to 20,000 entries a second.
The third's data grew from 1.2 to 2.9 GB during that time. The lab sees progress only through proved reads, which that learner did not give; we infer that it had no confirmed state.

Its profile does show waste. For each second of applying it hashed arriving entries for 1.3 to 1.45 s, against about 0.5 on four sound learners, and read twice as long.
So a starved learner probably fetches each entry two or three times. Ranges that are abandoned and asked of another are the suspect. That is not mended.
