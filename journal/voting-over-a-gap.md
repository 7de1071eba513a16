# A voter votes while it copies what it has missed

## Problem
[On separate machines](forty-learners.md) a voter whose host withheld two thirds of its time fell seconds behind. When another voter was stopped, the log stood for 15 s.
[Voting before applying](voting-before-applying.md) did not help, since that voter had missed messages, and so could vote only once the feed had brought, and it had applied, everything.

`scenarios/starved-then-needed.json` shows it on one machine: c is stopped for 85% of the time, and a is killed for 8 s. The log stood for 9.6 s, which is until a was back.

## Options
| option | verdict |
|---|---|
| Peers keep their lanes for longer | Not built. It costs the healthy voters 40 MB for each second, and no bound covers a restart. |
| The core takes the feed's blocks before they are applied | Not built. The log would still wait for the whole copy, and applying was only a ninth of that voter's processor time. |
| The voter takes a snapshot | Not built. The state is far larger than the ids, and a snapshot lies at a checkpoint, not at the log's end. |
| **A bridge: the log's end and the ids in between** | Chosen. It is 24 bytes for each entry of about 1,000. |
| A bridge whenever a voter is behind | Left out. A voter uses nearly three times a follower's processor time, so one that cannot keep up would only fall further back. |
| A bridge for a restored voter | Left out. Once it is readmitted, a second disk may be lost, and its gap would then be on one disk or none. |

## Why it is safe
**No fork.** Agreement needs a recorder to remember its answers, and never to answer in a slot that it knows to be decided. A bridge moves the base as a block from the feed does. The journal is released only behind the log, so a start finds every vote again, and the bridge with them.
The ids are a peer's word, as after a snapshot. Wrong ones give another tail, which makes no certificate.

**No loss.** Each slot is still on the disks of its two signers. So one lost disk loses nothing.

**No standstill after one loss.** This took three rules, each for a history that we found by argument.

| history | rule |
|---|---|
| c passes over a slot that it signed with b, and has no certificate for. b is lost. | c crosses only to a certificate of the other two, so a holds that slot too. |
| a holds it only among votes that it has itself passed over. | b gives no second voter a gap until the first has said that its own is filled. It sends only what is durable, or a crash could take its own base back. |
| a has signed the gap's end, and only b had the certificate. c's queue is full, so its core waits. | c repeats that certificate. With a gap, a full queue makes it abstain, and never stops its core. |

**What got weaker.** A survivor's journal used to lead, alone, to all that it had signed. With a gap it needs a log that has the gap's entries, so `tally successor fence` carries the journal as it does a damaged voter's, and `found` refuses without such a log.
That takes the loss of both other disks, which alone held the gap. Confirmed entries were lost in that case before, too.

## Figures
One run each at 40,000 commands/s on twelve shared cores, so these are indications.

| | before | the bridge | and no hedges on a's return |
|---|---|---|---|
| the longest gap, ms | 9,596 | 2,171; 2,123 | 1,080 |
| commands refused, of a million | 81 | 265,847; 212,157 | 201,356 |

The bridges had 110,000 to 320,000 ids, and 2 s are 0.3 s of c's running time. In the simulator the log stands for under 0.7 s.
b and c then saved 35,000 to 55,000 commands a second. **More commands are refused than before.** That is about the clients' own rate, so their backlog did not shrink, and they shed load. While the log stood they had only waited.

In one run the log stood for another second when a came back. That voter was near b and heard, so it shortened b's patience and let c hedge, though it was too far behind to answer. Those slots took four steps each on the starved host.
A voter that is catching up now counts for neither. In the simulator, which charges nothing for work, that spares the hedges and no time. The third run had no such stall; its shorter gap at the kill is chance.

The simulator crossed 387 bridges in 1,200 seeds made for that, with no failure.

## On separate machines
With 400 learners, a was restored while the host of the newly seated b withheld 64% of its time. b crossed a bridge 0.8 s after a stopped, and b and c saved 5,000 to 30,000 commands/s for ten seconds, and then ever fewer.
**The log still stood for 13 s,** from 21 s after the stop, when the gap had been filled. b used all the processor time that it got on under 2 MB/s of input, its syncs took 1.5 s, and its links fell silent, while c hedged 28 times.
a was level 3 s into that, but its readmission needs b. We have no profile, so we do not know what b spent its time on. It looks like the [standstill on saturated cores](bugs/standstill-1.md).

## Not solved
- `tally replace` seated that voter, which had kept up as a follower. It fell behind as soon as it had to vote. [It now counts a spare's cores](a-spare-without-cores.md).
- Results and reads are confirmed only as far as the second voter has applied, so they stand until the gap is filled or the third voter is back.
- A bridge crosses no change of membership.
