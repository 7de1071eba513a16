# Testing spares, faltering voters and witnesses

This is model-labelled. A model that wrote none of the changes since d555b58c tried for half an hour to make them lose an entry, fork the log, give a wrong answer or stop.
It had five shared cores of a busy host, so its latencies say little.

## Found, and fixed

Each has a test that failed without the fix.

| symptom | cause | how it was found |
|---|---|---|
| Voters that had gone back could go on past a learner that would have objected. | Learners spread their first testimony over 4 s. A roll call waited longer only by its own, perhaps old, roster. The 2 s of R9 and R17 were no longer at all, so with 400 learners seven in eight spoke too late. | By reading; no fork was staged. The spread is gone. Testimony comes over HTTP, whose handshakes do not share the feed's queue, though they do cost processor time. |
| `successor found --votes-of` voided receipts where the survivors agreed. | It obeyed the name of a voter with fewer of the same entries. | By reading, then on real nodes with an edited fence file |
| A refused `resume` said that the archive had not answered, though it had. The checker waited for that witness for 22 s, and its upgrade ran out of time. | The attempt that `--timeout` cut short overwrote the last whole roll call. | Checker, seed 132170182714 with an upgrade |
| `FindReference` answered `invalid_argument` to a sound query. | The ledger said "ask again" with part of the query unread, and that made it malformed. | Checker, seed 176800919798 |
| While a newcomer was down, its peers dialled its predecessor in turn, and raised `peer_refuses`. | Its hello from before the swap lists that one's address for the seat. | A kill after a swap |

Seed 11 with an upgrade had once stuck in `resume`. Its record was gone and it passed here, so the third row is only a likely cause.
A schedule that runs out of time has no copy of the log, and the judge then also reports each payee's read as a breach. That is a false alarm.

## Tried, and sound

Five runs of real processes with notaries took 1.3 million entries. Clients were plain, `InOrder`, confirming, and of 9981875a.
Each receipt's index, order and result was checked, each proved balance against the receipts below its index, and the whole log by `tally audit`.

- One and two voters stopped for 25 ms in 75, with `tally bulk`, floods, the steady voter killed, and both replaced. Only one at a time was seen to falter.
- Five spares at once. One each was restarted, put back to a copy before and after its swap, frozen, without its notary, and offered another seat with the wrong notary.
- Two running copies of a spare, of which the first or the second was seated. One voted at a time, and the other took the seat when that one was killed.
- A voter's catch-up, under the race detector, while its learners were frozen, killed or stuttering, and after a wipe.

Where a flood overloaded the five cores, commands waited up to 7 s, and the lead moved every second or two. The log kept growing.
The lab's `starved-voter` also held at 1,500 commands/s with 1% of packets lost in clumps, a kill, a swap and a slow voter.

## The checker and the simulator

The checker ran 15 schedules, nine of them with an upgrade from 9981875a. Two failed, as above.
The simulator ran about 2,300 fresh seeds of each model. Seed 771008074 of `notarised-sitting` stopped for good, because the simulator had broken its own limit.
It put a voter back, found that its disk would pass a start, and put a second back in the same instant. The notary then refused the first one's older open call, so two had lost data.
