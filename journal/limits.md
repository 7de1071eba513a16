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
| Log time needs two right clocks | Two voters must go on alone, and have no other source of time. |
| Two references, owners or amounts; no reference and a new id; a waived payment | The input is that of an honest further payment. |
| A CSV file is cut between rows | It is a shorter file. |

## The contradictions of e0dc65d7's manual

A model listed fifteen.

| | about | now |
|---|---|---|
| 1 | P6 and the forks of "Outside it" | P6 stands for the fault model. The README and the changelog name the rest, which is argued above. |
| 2 | P3 and a learner's memory snapshot | P3 stands. The limit is argued above. |
| 3 | Clocks and timeouts | The promises name the two things that rest on one: a witness where there is no notary, and log time. |
| 4 | One failure at a time, and a power cut | The README and the table say that a power cut waits for all six processes. Faults that are survived alone and not together are known issues. |
| 5 | A first start | `tally init` needs no word. A successor does: it is the operator's last chance to add a survivor that is ahead, and nothing else can tell that none is left. |
| 6 | A lost pack hides no other | The promise stands: [inventory-36](bugs/inventory-36.md), [37](bugs/inventory-37.md). |
| 7, 8 | What pruning and `release` check | Both read the bytes: [copies-1](bugs/copies-1.md), [drills-2](bugs/drills-2.md). |
| 9 | Forgotten references | The promise stands: [inventory-30](bugs/inventory-30.md). The seven minutes are the known issue K15. |
| 10 | Exit codes 4 and 5, and an expired id | The help and the manual agree. Code 4 of `tally bulk` still has three causes, which only its message tells apart. All three are refusals, and a new code would break scripts. |
| 11, 12 | `--again`, and a cut last row | It waives nothing, and a total vouches only for amounts. |
| 13 | A cut-off learner | It serves what it can prove alone, and every page links to that list. |
| 14 | Owners and names | References and bounds go by owner. |
| 15 | The known issues | They list the forks and losses, and the README has the worst. |
