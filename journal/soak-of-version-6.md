# The simulator and the checker on version 6

A model that wrote none of the product ran these. The product is the same from 336ecbcc on.

## The simulator

`tally-sim run --faults MODEL --first 3860000000 --seeds 100000` ran in shares of 250 seeds, built at b9b2d736. No package that it runs has changed since.

| model | seeds | failed |
|---|---|---|
| `sitting` | 100,000 | 0 |
| `any` | 100,000 | 0 |
| `notarised-sitting` | 100,000 | 0 |
| `notarised-any` | 100,000 | 0 |

## The checker

| commit | run | verdict |
|---|---|---|
| 336ecbcc | 11 fresh schedules, seeds 21469552011 to 014 and 74665921227 to 233, with 1,624 faults. They took ten minutes on three clusters side by side. | All pass. |
| 336ecbcc | Upgrades from 8b2565ed: seed 8811, in which two voters, a notary and a learner step back before the switch, and the fresh 196194705801, in which two learners do | Both pass. |
| f9ab6313 | The upgrade of seed 8811 | It passes. |
| f9ab6313 | 6 fresh schedules, seeds 281086259580 to 585, in 18 minutes | Four pass. The last two met a fault of the judge, below. |
| b9b2d736, f9ab6313 | The upgrades of seeds 8811, 248982605559 and 560, and the schedule of 190931586339, on two cores that other work saturated | **All four timed out,** and the checker itself stood still for 17 to 41 s. They got no log to judge, and prove nothing. Only 8811 was run again. |

In the first of those, a voter's replay had not ended after 45 s, while learners took 6 s. No stacks were taken. Reading found no deadlock, and a voter took the same path in 0.4 s in a later schedule.

### A violation that was the judge's

Learners said `booked` to a search with no date, and proved a booking that has one. That is true, and 8b2565ed's code answers the same. The judge demanded `not_booked`, or `unknown` once anything was forgotten.
The checker's clients ask so by chance, since they resend references without their dates, so it could have failed CI too.
The judge now demands that booking, which `TestASearchWithNoDateMustFindADatedBooking` pins. Judged again, both records have no violation.

## Other checks

| what | result |
|---|---|
| The data of the five releases, at f9ab6313 | All six pinned files open and replay to the same findings. Clusters go on from each release's data, after a stop and after a kill. |
| `fitsIndex` | It takes a later certificate only from a learner whose [other answers bear out](a-later-certificate.md) that it was cut off. The tests that plant a breach pass. |
| The expected failures | 28 of 31 show their bugs, among them all that can fail CI. `K35` and `K37` ran out of time on saturated cores. **`sim-4` passes:** its two seeds no longer show its bug, and no fresh seed above did either. |
