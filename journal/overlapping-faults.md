# What the scenarios of overlapping faults found

`every-action`, `restore`, `restore-in-partition`, `power-cuts`, `everything-at-once` and `retention-short` passed on
their first run. No run showed a wrong answer or lost a receipted command. `swap-storm` failed twice, each time because a
node never caught up, and passed unchanged once both causes were fixed.

| failure | cause | fix |
|---|---|---|
| A new voter stayed a candidate for a minute after its seat was certified, and the old one never learned that it was retired. | Both lagged equally. They share a region, so each answered the other's search first, and each followed the other. | After a stream has run dry, only a source that is ahead ends the search (b66386c). |
| A wiped learner refused reads for good, although it had the whole log. | Its only seeds were the first three voters, all retired. Each gave it a slot, and none could log its barrier. | A voter with no seat sends learners on to the voters. |

The first guess at the second failure was that the learner's catch-up was being cancelled again and again. Its log looked
just like that. Asking the live node showed it current and waiting for its barrier.

The lab had a hole of its own: it did not create the archive folder, so its first runs with `retain` dropped nothing and
still passed. A node that keeps far more than it should is now a violation.
