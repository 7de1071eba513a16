# Trying to break gaps, lasting runs and ISO 20022 files

A model that had written none of [the bridge](voting-over-a-gap.md), the [lasting runs](../docs/references.md) or [the ISO 20022 files](iso-20022.md) spent half an hour on them, on real processes with notaries. Its verdicts are model-labelled, and nobody has checked its fix.
Nothing saved was lost, nothing was paid twice, and no log forked. Each case ran once or twice at a few hundred commands a second, so this shows little about races.

## Found

| What happened | Now |
|---|---|
| A camt.053 with no end claimed a period that it had not read. | Fixed, as [camt-1](bugs/camt-1.md). |
| A voter with a gap takes a snapshot from before its last vote, which the protocol's page ruled out. | No harm was shown: see below. If it refused, it could never fill a gap that its peers have pruned, since it keeps voting. |

## The bridge
The build had one change: a file in a voter's folder held up its feed, so that a gap lasted. Here x has the gap, y gave it the bridge, and z was killed. The learners were paused or absent, so only voters had the entries.

| While x had its gap | Outcome |
|---|---|
| y is wiped or rolled back, alone or while x is restarted or rebooted. Or y stays away. | z and x go on, with every receipt. |
| z is wiped and readmitted, or x is rebooted and readmitted. Then y is lost. | The same. |
| x is restarted three times, or lost. All power is cut. | The same. |
| Ids from the gap are sent again. | Each is in the log once. |
| y falls behind too, and a voter is killed. | It gets no bridge, and the log waits. |
| A swap is asked for. | It was done only once the gap was filled. |
| The peers have pruned the gap. x takes a snapshot from inside it, or from past its end, and y is wiped at that moment. | z and x go on, with every receipt. |
| y is lost for good, and x is fenced. | With x's file alone, `found` refuses and names the range. With a learner's or z's too, it keeps all up to the last receipt. Those successors were not started. |

The first six rows were judged by [the outside recorder](outside-check.md), over 132,000 receipts, on volumes that lose unsynced writes. Two runs that shared two cores starved each other, and were ended with no verdict.

## References
Two clusters took about 40,000 references in files, with `recent_references=128`. One began under 8b2565ed, which forgot some, and was upgraded. Each reference had a payee of its own, whose balance shows a second payment or a return too many.
Lines came again unchanged, redated, undated and with other leading zeros, beside returns. Senders were killed. Voters were killed, wiped, paused past a search's expiry and robbed of their runs, and `dated=0` was switched on and off. No balance was wrong, and no booked reference was called unbooked.

Once a run with an undated reference and one dated tomorrow had been forgotten, that owner could book no new reference that day. The manual says so.

## ISO 20022
About 80 small files had repeated, respelt and escaped ids, odd amounts and dates, three currencies and 42 paying accounts, or were CSV copies. Each paid the right amount once, or was refused. A file of 30,000 payments was paid once by seven senders under three names, while senders and voters were killed.
Nine camt.053 statements, with holds, posts, returns and legs, added up from the opening to the closing balance. Those with no end closed at the ledger's balance.
