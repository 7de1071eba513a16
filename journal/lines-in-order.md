# Keeping a file's lines in order while the lead moves

## Problem

The ledger takes a run's lines only in turn. A line that comes early is logged as `out_of_turn`, and so is every line in flight behind it.
A model tester found 7 to 40% more entries than lines after runs that reported no refusal. With 9981875a, 300,000 lines on three busy cores left 6.5, 15.4 and 13.2% more.

The leader changed often in those runs, so the first guess was that a change of leader reorders a lane. It does not: a lane outlives the term, and its batches keep their order.
The client did it. It raced a new command at a second voter now and then, sent new commands to a new voter while the old ones were still at the last, and resent a refused command behind newer ones.

## Options

1. Many lines in one entry. A line would lose its own receipt, memo and movement. Not built.
2. A looser turn in the ledger. See [named-batches](named-batches.md#the-turn).
3. Have the log leave out a command whose predecessor it lacks. That is exact, but it is a new rule in the consensus core, for one user. Not built.
4. Stay on one voter, and move only when it is dead. A paused voter would then hold the file for seconds. Not built.
5. **Send every voter the unsaved commands from the oldest on, without a gap.** The log keeps the first copy of each id, so any mix of such streams is in order, and the client may still move at once. This is `Config.InOrder`.

## Results

In the router's model, 40 seeds of eight faults each overtook 2,082 commands without it, and none with it (`TestCommandsInOrderKeepItWhicheverVoterFails`).
`BenchmarkBulk/moving-lead` freezes the leader for 300 ms in every second:

| Host | Lines | `out_of_turn` without | With |
|---|---|---|---|
| Busy, at a load of 130 to 290 on 32 cores | 300,000 | 1.0 and 1.3% | 0, 0 and 0 |
| The same | 1,000,000 | | 0 and 0 |
| Quiet, 32 cores | 1,000,000 | | 0.93% once, and 0 eleven times |

## What is left

A voter that is full can refuse one command and take the next before the client hears of it. That costs one window. It is the only gap that the reasoning above leaves, and the likely cause of the 0.93%, which was not traced. So it is of 0.32% in one run with no freeze, while the host was busy.
So the window is kept no larger than the cluster needs: it shrinks once lines queue for 50 ms. On the busy host, with no fault, the entries beyond the lines were 0.07 to 0.13% with that limit, nearly all the voters' own;
0.05 and 1.6% with 250 ms; and 0.05 to 6.5% with none. To close the gap, a voter would have to refuse the rest of such a stream after one refusal.
