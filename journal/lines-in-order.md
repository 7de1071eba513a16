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

## A refusal in the middle

The runs with 0.93%, and one with 0.32% and no freeze, left a guess: a voter refuses one command, and takes the next before the client hears of it. That costs one window.
A small window makes that rarer, so it shrinks once lines queue for 50 ms. On the busy host, with no fault, the entries beyond the lines were 0.07 to 0.13% with that limit, nearly all the voters' own;
0.05 and 1.6% with 250 ms; and 0.05 to 6.5% with none.

`TestASeriesReachesTheVoterWithoutAGap` shows three ways to that gap in a voter's admission queue:

| The refusal | Later commands that the voter got |
|---|---|
| The stream is over its credit | all 5 that came once there was room |
| The voter is unavailable for one command that did not wait | all 12 |
| The same for a batch that had waited | all 301 that waited or came behind it |

The two runs themselves were not traced. Two more, with the client's refusals printed, 500,000 lines and 140 freezes, had no refusal and no `out_of_turn`.

1. Never refuse such a stream as full. That leaves the voter that is unavailable for a moment. Not built.
2. Close its connection at a refusal. The client would lose the receipts on their way, and come back to a benched voter. Not built.
3. **Number the series.** A request names one, and after a refusal the voter refuses the rest of it. The client already waited for every answer after a refusal, and now takes the next number then.
   An earlier voter ignores the field. Other streams pay one comparison for each request, and one for each stream in a batch.

The first version took a new number only for the home voter. A voter that had once refused then refused every race, so a client never left a home that had stalled (`TestAVoterThatOnceRefusedACommandInOrderCanStillWinARace`).

## What is left

Some refusals come after the voter has taken later commands: for a damaged checksum, or a full window of ids. Those still cost one window.
