# Batches under faults

A model that had written none of version 4 taught it to two checkers, and ran them for about half an hour. Its verdicts are model-labelled.
The host had a load of 300 to 650 on 32 cores, so no time here is a figure, and the clusters saved far less than they would on a quiet one.

No line was paid twice, and every file that the command called finished was paid exactly. One read gave a wrong balance, which is fixed.

## What the checker does

Its reference ledger has the three operations of batches, and the noted payments with their forgetting. It was written from [the formats](../spec/ledger-formats.md), and matched the product but for one thing:
the page had the date and the text of a line's name in the wrong order. The page was mended. The ledger's code was read only after that, to find the cause.

`tally bulk` never sends a line out of turn or with a wrong chain. So two clients also send the operations themselves, with such mistakes, under bounds so low that payments are forgotten within seconds.

A clerk runs the real command. Each bill has amounts of its own, so the judge finds its payments by the log's results alone, whatever the reference ledger thinks of the batch.
The clerk edits one bill of each file without knowing whether it is paid. That bill has four versions: its own, another amount, an account that is not open, and none. One of them always lets the file finish.
A file is sent under another name only once it is finished. Before that, two names with two versions of a bill may both pay it, as the manual said then.

A build with two planted faults failed both new checks in its first schedule (seed 13). Its ledger found no equal payments, and its sender dropped a line of any long file.
The examples that were printed are all of the first fault. The judge's tests show on a spoilt record that an unpaid line is caught.

| seeds | kind | verdict |
|---|---|---|
| 11, 12 | The first runs | The reference failed on the line's name. With that mended, every result in both logs matched. |
| 17, 38525034144, 38525034145, 106241140807, 106241140808, 3105969181 to 3105969183 | One with a successor, three old | Passed |
| 38525034146 | Old | Out of time in the final reads. Every node streamed with no gap over 1.4 s, and the checker had stalled for 28 s. |
| 106241140806 | Old | Out of time in the recovery. Two swaps and a wipe ended 55 s after the other faults, the voter voted 5 s later, and the checker had stalled for 81 s. |
| 3105969180 | Old, with a successor | **Stuck, and not by starvation.** Seat b's notary was switched off for good, and c lost power 0.2 s later. Then c could not be admitted without b, and `tally notary replace` refused without c. The checker's operator only repeated that command. |
| 211, 212 | An upgrade from 9981875a | Passed, through `upgrade finish`. Only 212 had files, and it read the final logs side by side. |
| 213 | An upgrade, then a successor | Out of time while nodes were still being upgraded. It passed only under a milder limit. |

Two changes of the limits were tried for those, and [taken back](changed-fault-tests.md) as milder. So a starved host can still fail a sound build.

## A check with no case

Two checks need a successor, which one seed in three has. A minute on a slow host holds two schedules, so a third of such runs failed with nothing wrong.
Asking less of a short run would have let it pass without testing those promises. Now a fresh first seed has a successor, and a run goes on for up to nine more schedules while a check has no case.

## The outside recorder

The second recorder is kept outside the project. A copy was taught version 4, notaries and their faults, numbers as strings, and a successor's carried entries. It no longer runs upgrades.
Its files have 200 to 3,200 transfers and holds, with dated references, undated ones or none. Its clerk edits any line, and puts back those that the command names as changed.

| seed | faults | runs of `tally bulk` | lines paid | verdict |
|---|---|---|---|---|
| 1, with retention | 54 | 35 | | **Failed:** one wrong balance, and 34 answers that went back after it |
| 2 | 44 | 81 | 6,146 | Passed. It also caught all 28 ways of spoiling its record. |
| 4, with outages and narrow links | 51 | 58 | 5,264 | Passed |
| 3, with a successor | 24 | 54 | 3,977 | Failed by its own fault: it knew neither carried eras nor `--read-in` |
| 3, once it did | 24 | 42 | 9,049 | Passed |
| 1, on the fixed build | 50 | 65 | 5,842 | Failed by its own fault: after a notary's reset it waited for a voter that had been swapped out. Every answer was right. |
| 1, once it did not | 64 | 55 | 10,335 | Passed |

**The wrong balance.** Just after a change of membership, a learner gave an account as it was at index 14,585 under the verified index 14,709. Holds had expired in between, so it showed 306 held in place of 179.
The read had found that no entry changed the state between its last state hash and its view, and so took the view's index. It then moved on to a newer view, and kept the old rows.
That shortcut is gone: rows now always carry the index of their own state. The same run had three reads of a hold refused, because the node found neither its row nor its gap. That is fixed too.

## Not tried

- A file that an earlier release began or paid, across an upgrade under faults.
- A copy of a file whose payments the ledger has forgotten, so that the sender must find them in histories.
- Long files. These leave in a moment, so most kills come before the first line or after the last.
