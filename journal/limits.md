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
| A voter lies | A third signature would break the requirement that two of three voters can save. | Stands |
| Two keys are stolen | With keys that evolve, a thief could forge nothing from before the theft. | Stands for later entries. The row is wider. |
| Both signers' disks lie | The third voter or a learner may hold the certified entry. | Stands if nobody else has it. The row is wider. |
| `tally resume` on restored disks; two regions restored; every copy gone | None found | Stand |
| A voter's memory snapshot with no sound notary | A round trip before each vote would stop some forks by messages under way. | Stands where no witness is in reach. The rest is a cost against P8. |
| A learner's memory snapshot; revoked-2 | The requirements let a learner refuse, so one could have a barrier before every read. | Stand only by Tally's own promise to serve when cut off. The requirements ask for P3, and not for that. |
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

### Later arguments

Another model, which wrote none of these, tried them at 9ce79f52. It ran only what a row says, and built no design.

| argument | attempt | verdict |
|---|---|---|
| [inventory-28](bugs/inventory-28.md): the run without a loss must go on | That run has a voter and two notaries away, and nothing requires it to go on. After two notaries were silent together, wait for the third seat or an operator's word. Replace two notaries only with all three voters, which is all that is promised. A fix that costs availability is to be kept. | **Refuted** for the expected failure, whose notaries restart. |
| The same, where nothing shows the outage | None found, if the notaries were paused with their clocks, and the snapshots are of that very moment. The other run is then one voter's loss, which must go on. | Stands for that case alone |
| The same, with disks | Run, with the third voter wiped. If its notary was down or reset, neither run went on. If it was up, only the true one did. Each fork was tried once, and each true run three times. | **Not shown.** In these runs the two differ wherever one goes on. |
| The same, where the old notary has heard, and says so late | Run: with only the questions for handovers delayed by 4 s, the log forked 3 times of 3. The notary could put the later epoch in the answers that each vote waits for. | No limit, and none was claimed. It needs no revocation. |
| [compared-1](bugs/compared-1.md) | Have the ledger check what it is told, or have the sender read from a learner that has replayed the log. Two voters can still sign a second log for a sender that remembers nothing. | Stands for voters that sign lies, which is the row "A voter lies". **Wider** than that for its test, where only reads are false and the ledger is honest. |
| [masons-2](bugs/masons-2.md) | Make finished folders read-only. Tried once: their owner's `mv` then copied the files, and could not remove the originals. Root, or a `chmod`, gets past that, and each pack would need its own folder. | Stands for whoever overrides permissions. It is **wider** for another user's plain `mv`. |
| [inventory-36](bugs/inventory-36.md): packs that were sealed only with the lost ones | A certificate and its proof in each head would be lost only with that pack. Roots in the replicated state would tie it to today's tree. | **Refuted.** It stands only for archives that are written already. |
| The same: results after an earlier loss | Keep the roots of results there too. That no signature in the archive covers them is Tally's choice. | **Refuted,** likewise |
| [inventory-37](bugs/inventory-37.md): one learner's entry under a retired membership | A client that has the receipt can tell it from a forgery. So could voters that kept 32 bytes for each pruned entry. | Stands once every hash of it is gone. Healthy voters drop theirs by choice, so the row is wider. |
| A thief of retired keys can forge a severed entry | To refuse is allowed, and P4 demands it. | **Refuted.** Those reads were taken out again. |
| [scriveners-2](bugs/scriveners-2.md): a revoked key can hold a reference up for a minute, and a `displaced` try ends no other | Both come from ordering tries by their ids' dates. Let a try name the last refusal that it has seen, as [answers-2](bugs/answers-2.md) says. Every refusal can then end all earlier tries, and the next goes through at once on any clock. | **Refuted,** both. It costs a new format. |
| Two keys are stolen | None found for entries after the moment of the copy. | Stands for those. The row should say "a false continuation of the log, from the moment of the copy on". False entries from before it are a known issue, since keys could evolve. |

### The last four arguments

A model that wrote none of them tried each, by reasoning alone, and looked for a rule that ends the fault. It found none, so all four are stated limits.

| argument | attempt | verdict |
|---|---|---|
| [masons-2](bugs/masons-2.md): no process runs between `mv` and the power cut | Prune only what two archives hold. That makes every user keep two, and both can be moved. | Stands |
| The same | GNU `mv` keeps its source if any part of the copy fails, so the archive could hold something that cannot be copied, such as a path longer than `PATH_MAX`. That breaks every backup of it too, and `cp` with `rm` gets past it. Read-only folders stop neither root nor `chmod`. | Stands. `tally archive move` is the safe way. |
| [wardens-1](bugs/wardens-1.md): the survivors hold the same bytes as if nobody had revoked | Let a successor admit nobody until its founder approves each key. The founder knows no more than the survivors, so the same key is approved, and every user is locked out meanwhile. | Stands for a `revoke` that failed |
| The same, for "all three seats hold it" | A notary's copy reached the successor only at that notary's next reminder, which could come after the first commands. | **Refuted** as it was meant to be built, and closed: the survivor does not vote until its notary has joined and shown the proof. A seat whose only copy is lost as well has lost data. |
| [K22](bugs/K22.md): the voters equal ones that never heard | Have notaries keep such a list too. They do, and hand it back within a second. That only adds to those who must forget. | Stands |
| The same | Have voters hear from every learner before they take a command after a standstill. One dead or lying learner then stops the log, and a list that was copied to no node is still lost. | Stands. The command has exited 3. |
| [stolen-keys-1](bugs/stolen-keys-1.md): keys that evolve are not worth it, since the thief can forge any later entry anyway | For balances that is so: voters stamp the callers' names, so a false continuation reaches any state. For evidence it is not. With such keys, an old receipt would still prove itself after a theft. Today a judge who is shown two must ask a node for a proof up to a recent certificate. | The cost argument is **narrower** than it was put. It stands for whoever can reach the cluster, or has kept one later certificate. |
| The same | A handover every week, or an erased key for each slot under a tree of keys. The first only shortens the span. The second needs a new certificate in four languages and an erasure in every sync, which a snapshot or a flash translation layer undoes. | Possible, and not built. The limit says so. |

### The forks that were called limits

Three of these arguments fell when the forks were listed as bugs. The log may [wait for a learner](silence-is-no-witness.md), a resume may [refuse to replace two notaries](two-kept-notaries.md), and a learner may [refuse after a suspension](bugs/suspended-learner.md). [A false word](bugs/false-word.md) was tried again, and stands.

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
