# Holds count only the time in which the log runs

## The problem
A hold ended at a date. Dates can lag and then leap: after a restart beside one slow clock, after a pause, or with clocks that are ahead. Each leap was charged to every open hold and wait ([the bug](bugs/leap-ends-hold.md)).
[The paced time](paced-time.md) had made leaps rarer, and left three cases that give the same bytes as an outage.

## Options
Only the last was built. The others were reasoned, the first two by a model tester.

| option | verdict |
|---|---|
| Refuse holds while the paced time is not founded | Ends one trigger, and stops holds while a voter is away. Two wrong clocks still end them. |
| Disregard a clock that is behind the last tail | Ends one trigger, and only if the clock is slow by more than the downtime. |
| Have voters mark a time as a leap | Needs no extra entries, but a voter that starts cannot tell a leap from an idle log, and it is a new stored field. |
| Move every deadline at a leap | Work for each hold in one entry, and the provable row of a hold must never change. |
| **Keep the sum of the leaps, and end holds by the time less that sum** | Chosen. No clock has to be judged. |

The ledger cannot tell a leap from an idle log either, so it asks for the time every 2 s while anything can end. Any step of over 5 s is then a leap, and counts for nothing.
The sum starts at 0 at the switch, so open holds need no conversion. Their provable rows keep the date that they had, which is now the earliest end, and no client's proof changes.

## Cost
- A true outage lengthens every open hold and wait by its length. So does a stall of over 3 to 5 s. While every commit takes that long nothing expires, though holds can be voided.
- An idle cluster with an open hold logs 43,200 entries a day. A busy one logs the time every 100 ms anyway.
- A leap of up to 5 s is still charged. A smaller bound would take ordinary failovers for leaps.
