# Why the limits are limits

Each row of ["Outside it" and "Paying once"](../docs/promises.md#outside-it) needs an argument that no system could do better. Most have one form: two runs look the same to every
process that can be reached, and a promise demands in the first what does harm in the second. A model wrote these, from the verdicts of another.

| row | the argument |
|---|---|
| A voter lies | Two of three must be able to save. Two such pairs share only one voter, so if that one tells each partner something else while they cannot talk, each sees an honest run. |
| Two keys of one membership are stolen | A verifier that has heard of nothing later sees what it would if those two voters had signed. Keys that evolve would only shorten the time: whoever copies two voters' folders has all that they had. |
| Both signers' disks report a sync that they have not done | A receipt may need only two voters, and no process can tell a true sync from a false one. After the cut the bytes are nowhere. |
| `tally resume` on restored disks, with no objection | All that is in reach is, bit for bit, a site that lost power when the copies were made. A true word must resume that site. |
| Two voters are restored with their notaries, and the third is too or was away | The same, with no word: a power cut must need no operator. A witness that speaks after any fixed wait is the same as one that is off, and the log may not wait for ever for a learner. |
| A voter without a sound notary goes back to a memory snapshot | It equals a voter that was paused from that moment, while its partner died. Two healthy voters must go on. [consensus-2](bugs/consensus-2.md) has the attempt for messages under way. |
| A learner goes back to a memory snapshot | It equals a learner that was paused and cut off. Only a barrier before every read would tell them apart, and then no learner could serve while the voters are down, which is promised too. |
| Every copy of some entries is gone | A hash does not give back its bytes. |
| Two references, owners or amounts; no reference and a new id; a waived payment | The input is that of an honest further payment. |
| A CSV file is cut between rows | It is a shorter file. |

## Attempts to refute the limits

A model that wrote none of the arguments tried each at 211efd00, by reasoning alone. No design below was built.

| argument | attempt | verdict |
|---|---|---|
| A voter lies | A third signature would break the brief's two of three. | Stands |
| Two keys are stolen | With keys that evolve, a thief could forge nothing from before the theft. | Stands for later entries. The row is wider. |
| Both signers' disks lie | The third voter or a learner may hold the certified entry. | Stands if nobody else has it. The row is wider. |
| `tally resume` on restored disks; two regions restored; every copy gone | None found | Stand |
| A voter's memory snapshot with no sound notary | A round trip before each vote would stop some forks by messages under way. | Stands where no witness is in reach. The rest is a cost against P8. |
| A learner's memory snapshot; revoked-2 | The brief lets a learner refuse, so one could have a barrier before every read. | Stand only by Tally's own promise to serve when cut off. The brief asks for P3, and not for that. |
| Log time needs two right clocks | Notaries and learners have clocks too. And log time could advance at a bounded rate until an operator confirms a leap, while commands go on. | **Refuted** for the leap, which is the known issue `inventory-38` |
| Two references, owners or amounts | One reference with two amounts is refused already. Equal payments by two owners could be stopped for a waiver, as one owner's are. | Stands for two references. The row is wider. |
| No reference and a new id; a waiver | None found | Stand |
| A cut CSV file | Demand a total unless it is waived. | Stands for a file with no total |
| sheriffs-2 | The second history needs changes of membership. Record each in the archive before it counts, and start if the archive answers that there was none. | Stands if nothing else is in reach. **Wider** where an archive is, though changes would then wait for it. |
| wardens-1 | Call a revocation done only once all three voters hold it, and not when only the caller's settings do. | Stands for one that was never called done |
| locksmiths-3 | Let the host prove itself by a secret that no copy holds, such as a hardware key. | Stands for hosts that have only files |
| inventory-59 | With balances of 128 bits and amounts of 63, nothing overflows in 2⁶⁴ payments. So no rule and no cap is needed. | **Refuted.** It costs a new format. |
| masons-2 | A command that copies, syncs and then deletes would spare the `mv`. | Stands for `mv` itself |
| inventory-36, 37 | Results follow from a replay of the intact entries before the gap, and two voters can agree on them. Pack roots in the replicated state would reach every node. | **Refuted,** apart from a proof into today's tree |
| outside-38 | Judge ids by the wall clock, and hold back only the time that ends holds. Neither case then needs telling from the other. | **Refuted** for the unknown transfers |
| A notary's memory goes back with its voter's disk, while another seat loses data | None found, if a rebooted voter must go on beside a running notary. | Stands on that premise, but no row of "Outside it" has it now. |
| Notaries that were called lost run on | The fault model lets a notary be cut off, and an operator cannot tell that from a loss. `resume --notary` could have them revoked itself. | A known issue. It is a limit only if they and their voters' copies reach nobody. |

The rows on lying disks and two owners were then cut down, and the one on a notary's memory was added. The one on stolen keys is still wider than its argument. All that was refuted, or that has a bug's name, is a known issue.

## The contradictions of e0dc65d7's manual

A model listed fifteen.

| | about | now |
|---|---|---|
| 1 | P6 and the forks of "Outside it" | P6 stands for the fault model. [inventory-28](bugs/inventory-28.md) still breaks it. The README and the changelog name the rest, which is argued above. |
| 2 | P3 and a learner's memory snapshot | P3 stands. The limit is argued above. |
| 3 | Clocks and timeouts | The promises say that a witness must answer in time where there is no notary. Two wrong clocks are the known issue inventory-38. |
| 4 | One failure at a time, and a power cut | The README and the table say that a power cut waits for all six processes. Faults that are survived alone and not together are known issues. |
| 5 | A first start | `tally init` needs no word. A successor does: it is the operator's last chance to add a survivor that is ahead, and nothing else can tell that none is left. |
| 6 | A lost pack hides no other | The promise stands, and the rests of [inventory-36](bugs/inventory-36.md) and [37](bugs/inventory-37.md) still break it. |
| 7, 8 | What pruning and `release` check | Both read the bytes: [copies-1](bugs/copies-1.md), [drills-2](bugs/drills-2.md). |
| 9 | Forgotten references | The promise stands: [inventory-30](bugs/inventory-30.md). The seven minutes are the known issue K15. |
| 10 | Exit codes 4 and 5, and an expired id | The help and the manual agree. Code 4 of `tally bulk` still has three causes, which only its message tells apart. All three are refusals, and a new code would break scripts. |
| 11, 12 | `--again`, and a cut last row | It waives nothing, and a total vouches only for amounts. |
| 13 | A cut-off learner | It serves what it can prove alone. A change of membership just then is the known issue inventory-48. |
| 14 | Owners and names | References and bounds go by owner. |
| 15 | The known issues | They list the forks and losses, and the README has the worst. |
