# A model tries to break the nodes under rules 6

A model that wrote none of this code played an unlucky operator, on real processes and under load. It had three cores of a busy machine.

## Found

| bug | what happened |
|---|---|
| [movers-1](bugs/movers-1.md) | Two moves of an archive in opposite directions deleted both copies of some objects. |
| [movers-2](bugs/movers-2.md) | A voter at a new address kept rebooted notaries waiting. |
| [away-1](bugs/away-1.md) | `tally resume` waited for a key that waited for it. A test found this one. |
| [folders-1](bugs/folders-1.md) | `tally successor fence` took a notary for a learner. |

After log time has leapt, one clock that is ahead ends holds, if two voters restart while the third is away. That is now a [stated limit](../spec/protocol.md#the-paced-time).

## What held

- **Notaries.** All six processes paused for 64 s. Restarts and reboots beside a lost region, `resume --without`, and that region's replacement. `resume --notary` beside paused notaries, with a voter and the kept notary restarted meanwhile. A rolling upgrade from 8b2565ed with a power cut. A revocation with a seat away.
- **No state.** Power cuts of a pruned cluster after which one, two or three voters had no snapshot, or one was wiped. A successor from a voter that had just fetched its state kept the last receipt.
- **Clocks.** One a day ahead or behind through restarts, and two ahead through a rolling restart. A long hold stood, and a short one ended on time.
- **The archive.** Moves that were killed at random, also two at once, with nodes on the old place or on the new. Audits were sound.
- **Folders.** Starts, `fence` and `audit` on wrong ones. A learner does start on a voter's folder, and a notary on another's. The voter voted again afterwards.

## Recorded runs

An independent recorder judged what clients sent and got back, on ext4 volumes that lose unsynced writes. The model taught it version 6's refusals and posts, a payee's right to read, and the notaries' marks.

| run | faults | receipts | verdict |
|---|---|---|---|
| Rounds of faults | 6 | 20,036 | Passed, once the judge knew that a payee may read an entry |
| Blackouts | 15 | 20,884 | No wrong answer, but one recovery took 73 s against a limit of 60. Syncs took up to 13 s, and another test shared the cores. |
| Blackouts that also take the leases | 40 | 35,936 | Passed |
| `InOrder` with runs of references, and pauses of over 5 s | 49 | 32,569 | 20,000 checks of order passed. The run failed on roots and proofs from the first search on, since the recorder did not know that kind of entry. |
| The same, with those kinds | | | Not judged. After the faults all links failed, and it ran out of time. They lead through the recorder, whose own timers were 12 s late. That it was only starved is not proved. |

## Not tried

A move over NFS or across a power cut, snapshots of memory beyond the existing tests, and the checker's seed 11 after [its fix](bugs/checker-new-notary-done-early.md).
