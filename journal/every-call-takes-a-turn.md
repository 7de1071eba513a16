# Every call takes a turn

## The problem

A model tester stopped most of the log with no fault: one reader asked a voter for 3,000 old entries at a time ([small-reads-took-no-turn](bugs/small-reads-took-no-turn.md)).
The gate gave turns only to answers of several parts, or of over 32 KiB. It took the size of an answer for its cost, and a small answer can cost a tile of 80 KB and 256 hashes.

## The options

| Option | Outcome |
|---|---|
| Book 400 µs in `reading.entry` and in `Lookup` | The tester tried it, and three collapses ended, in one run each. It leaves every other call free, and charges a recent entry as much as an old one. Not taken. |
| Delete the exemption in `Spend`, and nothing else | `Spend` comes after the entry has been loaded, so the costly part would still run at once. Not built. |
| Let each call hold one of its name's places from start to end | A call that waits for an archive, or for an index, would hold up all of its name's other reads. One wait that forgets to give the place back is enough. Not built. |
| Count the tiles that a read loads | It is exact for this cause, and blind to a slow query or a long proof. Not built. |
| **Book a slice before the handler runs, and correct it by the time that passed** | Taken. |

## The rule

A unary call gets a turn once its request has arrived, and a stream gets one for each part. The booking is a slice of 0.4 ms. When the call sends, rests or takes its next turn, the difference to the time that it took is booked or given back.

- **Go cannot tell a goroutine's processor time,** so the charge is wall time. On a saturated voter that is too much, and reads then get fewer turns, which is what votes need.
  It ends at 1.6 ms a slice, since a longer one has probably waited for a disk. A wait for the log calls `gate.Rest`, and costs nothing.
- **A query cannot be cut into slices,** and one of 32 KiB can take tens of milliseconds. With only the charge above, a viewer's flood of those still held each payment for 5 to 10 s.
  So a query keeps one of its name's places while it runs, and afterwards for as long as brings that name down to the share. We did not book that time on the common schedule, since a query that hangs would then stop everybody's reads.
- **While the schedule is free, a call joins no queue.** Otherwise a program with a few dozen reads in flight would count as a flood, and have its connections braked.
- **A small call leaves its name's queue as soon as it has its turn.** Only long answers keep a place, which bounds their memory.
- **Plain balances over frames take a few microseconds,** about as long as a turn. One in 128, at random, pays a slice.
- **Commands keep their own turns, in admission.** A sender's reads must not hold up its payments.
- **A read that waits for an index or a log time is woken only when that has come.** Each block used to wake them all: 3,000 took a third of a voter's time.

## What it does not do

- Handshakes are charged to the schedule, up to 50 ms ahead, and wait for it only on a starved voter.
- Shares are by name. With thousands of busy names, a quiet name's read waits for a round of them all.
- The clients still send a lookup for each expired command, and poll for each overdue confirmation. The voter now survives that, but the crowd settles no sooner.
