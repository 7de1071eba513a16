# sim-1: two voters sign one decision for ever (open)

It is also inventory-34 and, by its description, refused-3.

- **Found by** the simulator, at seed 915025570 of `notarised-sitting` on e0dc65d7.
- **Showed** as two voting voters that repeated their signatures of one chain of values, with no certificate.
- **Cause,** from that seed's trace. A batch leaves before the notary has recorded it. A voter went back to a snapshot while its notary was down, and filled the same numbers again.
  It and its peer then made different tails of one chain. Neither can give way, since the unproven third may have signed either.
- **Tried.** Every batch and every leader's proposal waited for the notary. With reverts to any moment allowed, the seeds that lost liveness fell from 27 to 15 of 1,500.
  The four of those that were read ended with unproven voters, and were not traced. So the change was not taken yet.
- **Its cost.** In `scenarios/steady.json`, three runs each, in turn, a receipt's p50 / p99 went from 21.1 / 37.5, 21.6 / 37.5 and 19.7 / 34.2 ms to 25.9 / 46.3, 23.3 / 40.3 and 23.0 / 39.7.
- **Test.** The expected failure `TestTheLogGoesOnAfterAVoterLivesOneMomentTwice`.
- **Left to try.** Have only batches wait, and trace the rest.
