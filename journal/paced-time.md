# Entries are dated by running time

## The problem
Log time is the median of three wall clocks, and never goes back. Two voters that started with clocks an hour ahead ended every hold of under an hour, and dated all entries ahead, though the third had run all the while ([inventory-38](bugs/inventory-38.md)).
A test on real processes showed a post refused as `no_hold`, and dated 59 minutes ahead.

## Options
| option | verdict |
|---|---|
| Hold back log time itself while a clock that has run on disagrees | Built earlier, and taken out. One paused clock then made every new id look too far ahead ([weighers-1](bugs/weighers-1.md)). |
| Hold back the tail's time, and judge ids by the current time | Not built. `archive/recent.go` and `successor/hole.go` need every id to be within a horizon of the tail's time, for P7. |
| Ask the notaries' clocks, or an operator | Not built. More clocks only move the bound, and a wait for a person stops holds from ending after every outage. |
| **Let log time leap, and log another time for the entries** | Chosen. An entry's date was already a fact that a voter logs, so no stored format changes. |

A model made a prototype of the last. [The protocol](../spec/protocol.md#the-paced-time) has the rules.

## What the prototype had wrong
- **It ran fast.** Each voter took a peer's time if that was ahead, and both read whole milliseconds. Two cores that exchanged statuses every 0.5 ms gained 2 s in 1 s. It would soon have been ahead of any leap. A peer's time now counts as 1 ms less.
- **It never came back.** One start with wrong clocks would have left it ahead through every rolling restart. It now stays under the fastest of three clocks.
- **One slow clock could found it.** Beside one other voter after an outage, that clock would have held dates back for as long as it was slow. It is now handed on only once two clocks have agreed.
- **A process's second core lost it,** and could found another.
- It sent the field to voters of rules 5, which cannot read it.

## What else goes by it
The time that an upgrade logs, and those that enrolment writes into the facts. A leap there would have lengthened the grace of a retired CA or a replaced key.
The end of that grace is still judged by log time, which learners have too, so a leap can only shorten it.
A receipt has no time of its own. Its certificate has log time, which is signed and remains a bound: the entry was saved by then. The entry's proved date is the paced one.

## Cost
After a restart of two voters with the third away, commands wait 2 s. A status is 8 or 16 bytes longer.

## What is left
Three wrong clocks, or two with no voter that ran on, give the same bytes as an outage. No system can tell them apart.
A host that was paused with its clocks looks like a right one beside two that leap. Dates then lag, which refuses nothing, and `clocks_leapt` says so.
