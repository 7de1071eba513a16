# A verdict for each promise, at 9bca2f6

A model tester of the core wrote this. Rows B are the promises that the project set out to keep, and rows D those of the docs at that commit. Its own harnesses are not in the project.

"Held" means that my records tested the row and found nothing, and that I know of no bug against it. A bug in **bold** showed on real processes in my runs today.
The other bugs are taken from the known list or from the other testers, and I did not run them. Where a bug's notes name no row, the match is my reading of its summary.

| run | what it was |
|---|---|
| R | The earlier testers' recorder and judge, four times: random faults with `tally` commands, retention and outages; damage, lost packets and rotations; an upgrade with a power cut; a successor with `-strict`. The first three passed. The last failed on consensus-1 and record-1 only |
| C | `harness/chaos.py`, my own, 12 seeds: one-way cuts, repeated and reordered packets, kills and pauses during swaps, moves and key changes, differing settings, few descriptors, and resends at the horizon's edge. Between rounds two voters must save with the third out, and every node must come back. Nine ran to the end and passed, with 61,000 receipts. Three stopped early, so their logs were not judged: on quorum-2, on tools-3, and on a slow catch-up under heavy reordering |
| M | `harness/matrix.py`: all 36 ways to block connections between voters that leave one pair whole, some with restarts. All saved |
| E | `harness/epochs.py`: 1,100 key changes, then reads, receipts, new learners, a restore, a swap and a resume |
| known | 58 of the known bugs' reproducers. All 58 still show their bug |

| id | promise | verdict | evidence |
|---|---|---|---|
| B1 | An entry counts as saved only once a certificate from two of the three voters of its membership exists, and those two have made the entry durable. | held | R, C: two seats signed every certificate. Lost unsynced writes were not tried |
| B2 | A saved entry survives the crash of any one voter. | held | R, C |
| B3 | A saved entry survives a restart of all three voters. | held | R, C |
| B4 | No two learners ever expose different commands at one index. | broken by **reports-1**, **operator-15**, **operator-8**, **outside-6**, consensus-2, consensus-3, specs-1 | Each needs restored disks or memory. No fork in R or C |
| B5 | No learner, over time, exposes different commands at one index. | broken by **reports-1**, consensus-2 | As B4. Held in R and C |
| B6 | A learner exposes only a contiguous prefix that it has verified. | broken by leads-5 | Otherwise held in R and C |
| B7 | That prefix never shrinks. | broken by **ledger-9** | Proved answers only. No verified index went back in R or C |
| B8 | A learner accepts a new membership only from an entry that was certified under the previous one. | held | R, E |
| B9 | A lagging or cut-off learner may serve stale data while it reports its verified index, or refuse. It never serves an entry that it has not verified. | held | R, C |
| B10 | When a membership change lands while learners are far behind (400 learners, 50,000 entries), each checks old entries against the old membership and new ones against the new. There is no gap in which a retired voter can vouch for anything. | broken by leads-1 | Needs two retired keys. Held in C with three learners, of which some missed several swaps; not tried with 400 |
| B11 | A voter restored from an older backup rejoins under a new recovery generation. | broken by **core-5**, **core-6**, consensus-2 | Held in R and E |
| B12 | A learner never accepts a tail signed by a restored voter that conflicts with what was already certified. | broken by **reports-1**, consensus-2 | Held in R for one restored voter |
| B13 | Decision latency stays under 50 ms at the 99th percentile, at 40,000 commands/s of 1 KB, also while hundreds of learners catch up at once. | broken by K30, K31, K33, K37 | Not measured here |
| B14 | Agreement is QuePaxa-style: randomized, with hedged proposers, and it goes on without a leader. With any one voter down, paused or cut off, the other two save commands. | broken by **core-1**, **core-3**, tools-8, operator-2, stress-1, stress-2, consensus-6, consensus-8 | Held in M, and in C but for one stall under heavy reordering |
| B15 | Each decision carries a certificate that a learner, or anyone with the genesis file, can check without taking part in the vote. | held | R |
| D1 | A saved entry survives the loss of any one voter's disk. The next may follow once that voter is readmitted. | broken by **disks-8** | Held in R and C |
| D2 | No restored, copied or retired machine, and no number of them, gets anything certified that conflicts with what already was. | broken by **reports-1**, **operator-15**, consensus-2, consensus-3, specs-1 |  |
| D3 | One voter that is restored, rolled back, wiped, damaged or rebooted rejoins by itself, with no operator. | broken by **core-1**, **core-4**, **core-5**, **core-6**, network-13 | Held in R and C |
| D4 | When processes restart, even all three, the log goes on with no operator. | broken by **quorum-1**, **core-1**, operator-2 | Held for kills and SIGTERM in R, C and M |
| D5 | After a power cut of two or three voters, `tally resume --never-restored` is all that is needed, and a true word is never refused. | broken by **core-2**, operator-2 | Held in C, in 35 power cuts, some during swaps, moves and resumes |
| D6 | Meanwhile, learners that stayed up go on serving. | held | R, in the successor run, while the log stood. Not checked during a power cut |
| D7 | A voter that is rebooted while another is down goes on when the third returns, or by `tally resume --without`. | held | R once, and C with `--without` |
| D8 | A second fault of a voter (crash, pause, cut, reboot), while the first is still catching up after a loss, loses nothing, and the log goes on by the runbooks. | held | C: a wiped voter, then kills, pauses, cuts and power cuts |
| D9 | `tally resume` refuses when a witness holds a certificate that the disks cannot account for. | broken by **reports-1**, **operator-8**, operator-9, **operator-15**, **outside-6** |  |
| D10 | When two voters lose data the log stops, and a successor goes on from what survives. | broken by **outside-2**, outside-4, consensus-5, consensus-7 | The successor of R started |
| D11 | **Only entries that the two lost voters alone held can be lost.** So every entry whose receipt the surviving voter signed is in the successor. *Weakened by 9bca2f6 after a failing run, in README.md, promises, runbooks and successor.* | broken by **outside-1**, **outside-2**, consensus-1 | Shown in R too, for 15 receipts |
| D12 | A successor inherits the log, the state and the remembered ids, so a client may resend under the same ids. An earlier receipt holds if its index is below the size that `found` printed. | broken by **record-3** | Held in R |
| D13 | A learner never takes back an answer by itself: it refuses a successor that lacks what it has served. | not exercised | R's successor had all that its learners had served |
| D14 | `tally restore` refuses, and changes nothing, unless the other two voters vote. A backup that succeeded restores any node. | broken by **operator-3**, operator-16, outside-8, tools-2, tools-4, tools-9 | Held in R |
| D15 | `tally replace` swaps a voter while the log keeps saving. If it is interrupted, running it again finishes it. | held | R, C: 67 swaps in C, each with its first `tally replace` killed or run out, under other faults |
| D16 | A retired voter or key counts for nothing after its membership ends, and every current node refuses it. | broken by **herd-1**, leads-1 |  |
| D17 | Clients and learners follow membership changes by themselves while they know one live address. | broken by **quorum-2**, **quorum-3**, **clients-4**, **herd-1**, **tools-3**, operator-7, operator-13 |  |
| D18 | A voter can move to another address, and keeps its seat and disk. | broken by **core-1**, **core-3**, **core-4**, **known-5**, **tools-3**, tools-8 |  |
| D19 | The log keeps saving through a rolling upgrade. Until `finish` any node can go back. | broken by operator-12 | The log kept saving in R. Going back was not tried |
| D20 | **A power cut of all nodes at any point of a rolling upgrade is recovered by the runbook alone**, with no flag that skips the witnesses. *0d20471 added "upgrade any that run the second release" after a failing run.* | broken by **outside-6**, known-3, operator-12 | Held in R for a cut during `finish` |
| D21 | All data of the second release opens: folders, backups, archives and receipts. | held | R, for folders only |
| D22 | SIGTERM ends a node. No node panics, exits undamaged, or raises an alarm of two histories or lost data without cause. | broken by **quorum-1**, **core-2**, **record-7**, outside-9, outside-11 | No panic in R. No other exit in C |
| D23 | After every start a node refuses reads until a barrier has passed, so a learner whose disk went back shows no shorter prefix. | broken by **ledger-9** | Held in R and C |
| D24 | Two voters that start on empty mount points do not stop the log for good: with the true disks back, `tally resume` is enough. *9502ec8 added a caveat for one that starts beside two proven peers.* | broken by reports-7 | That is for swapped volumes. Empty mount points were not tried |
| D25 | However often and however late a command is sent, it is in the log at most once, and only if it was sent. | held | R, C: resends at the horizon's edge, across restarts, swaps and snapshots |
| D26 | A resend within the horizon gets the first receipt and the same result. | broken by **clients-3**, **record-2** | Held for the ledger in R and C |
| D27 | `already_exists` and `ErrClash` mean that the id is in the log with other bytes or another submitter. | held | R, C |
| D28 | An id is refused as outside the window only if it is older than the horizon or further ahead than it. | broken by consensus-8 | Needs a wrong clock. Held in R and C |
| D29 | "Not found" means that the whole log was searched, and `final` or `ErrExpired` that the id never will be in it. A node that cannot know says `out_of_range`. | broken by **disks-5**, callers-1 | Held in R and C |
| D30 | Every error code means what the table says. A command with a wrong checksum is never saved. | broken by **clients-2** | Wrong checksums were not tried |
| D31 | Go client: after `ErrFull`, `ErrUnavailable`, `ErrClosed`, `ErrInvalid` or only the context's error, that call has saved nothing. | broken by money-4 | Held in R |
| D32 | Go client: a command that was sent and has no receipt ends with `ErrUnknown`, which matches no other error of that table. | held | R |
| D33 | Go client: `SubmitAsync` calls back exactly once unless it returned an error, and soon after its context ends or the client closes. | broken by **clients-7** | Always once in R |
| D34 | Go client: every receipt that it returns is of that very command, at its index in the one log, with that entry's result. | broken by **money-1**, **clients-3** | Held in R |
| D35 | Go client: with honest voters it never gives `ErrConflict`, and with honest nodes never `ErrUnverified`, across swaps, restores and new generations. | broken by **clients-10**, outside-7 | R's upgrade run met outside-7 |
| D36 | Go client: once two voters work, its commands get receipts again, with no new client. | broken by **clients-4**, clients-9, **record-2**, record-6, stress-1, outside-10 |  |
| D37 | A command with its attachment may be 1 MiB. Attachments come back whole, also from a thin learner and from the archive. | broken by tools-6, design-10, known-6 | Held in R |
| D38 | Log time never goes back, and an entry's time is never later than its certificate's. | held | R |
| D39 | A barrier read is linearizable: it sees every command saved before it began. | held | R, C |
| D40 | A read with `minIndex` reflects at least that many entries. | held | R |
| D41 | A read with `maxStalenessMs` is refused if the node's log time is further behind. | broken by consensus-10 | Needs a wrong clock. Held in R |
| D42 | Every answer reflects exactly the entries below its verified index: balances, histories, holds and mandates. | broken by **record-1**, **record-10**, clients-14 | Balances held in R and C |
| D43 | A state hash proves results, times, lines, balances and absence, and a proved answer is never taken back. | broken by **ledger-9**, **money-1**, money-5, design-1 | Held in R |
| D44 | Go client: `Tail` yields the log in order with no gap and no repeat, and resumes at another node when one fails. | broken by **clients-1**, clients-6, **quorum-3** | No gap or repeat in R |
| D45 | Go client: `Movements` yields each entry of its accounts in order, with no gap and no repeat. | broken by **ledger-8**, callers-1 | Held in R |
| D46 | Go client: a `Statement` that ends with no error has every movement, with true opening and closing balances, and its proof verifies offline. `BalanceAt` is the balance at that place. | broken by **ledger-1**, **record-1**, **outside-3**, outside-5, record-5, clients-12 |  |
| D47 | Go client: a read fails only when no node can serve it. It asks the others, and for pruned entries the voters. | broken by **quorum-3**, **record-4**, **clients-1**, **clients-2**, record-5, record-11, clients-6, clients-8, clients-15 |  |
| D48 | A receipt verifies offline against the genesis alone, however often the voters have changed since. | broken by **ledger-4** | Held in E, after 1,100 epochs |
| D49 | Every result follows the published rules: assets, legs, holds, expiry, mandates, returns, limits, freezes, ranges and bounds. | broken by **ledger-1**, **record-1**, **money-11**, money-12 | Every result in R matched the reference ledger at its log time |
| D50 | A reference books a payment once, under any id, and also after it is forgotten. | held | R. money-15 is a near miss: a booked payment exits like a refusal |
| D51 | `LedgerService/Execute`, `Open` and `Transfer` save the same command as `Submit`, once for each id. | held | R, C |
| D52 | A bulk file's lines take effect in order and once. After any interruption, the same command finishes the file, and a finished file is refused. | broken by **ledger-3**, **money-3**, **record-3**, record-6, money-7, money-8, money-9, money-10 | Held in R |
| D53 | A submit's exit code tells the truth: 0 booked, 4 refused, 3 safe to try again, 5 unknown and safe under the same `--id`, 8 saved. | broken by **ledger-6**, money-15 |  |
| D54 | `tally statement` writes a file only when it is complete, and `tally verify` accepts it and no edited one. | broken by **ledger-5**, **ledger-8**, money-2, outside-5 |  |
| D55 | `tally audit` calls every true folder, backup, archive and node sound, even while the node runs, and no damaged one. | broken by **storage-4**, storage-5, record-8, outside-8, reports-4, storage-6 | True copies passed in R and E |
| D56 | `tally backup` of a running node is whole, and `--check` finds any change. | broken by **storage-4**, storage-6, tools-2, tools-7, tools-9 |  |
| D57 | A crash or power cut drops only what was never acknowledged. | held | R, C, for crashes. No power cut here lost unsynced writes; see K3 |
| D58 | A damaged entry is never served, and is repaired from peers or the archive. What follows damage is set aside and not deleted. | broken by **disks-1**, leads-3 | Held in R |
| D59 | A failed, hung or full disk acknowledges nothing, and the node carries on once it works. | broken by **record-7**, disks-2, disks-3, disks-7, stress-3, stress-4, specs-6 | Slow and failed disks held in R |
| D60 | A node whose files are removed or replaced acknowledges nothing from them. | held | R |
| D61 | A node drops entries only once they are in the archive, and keeps its data while the archive is down, unlabelled or incomplete. Every node still serves the whole log. | broken by **storage-1**, **storage-3**, storage-2, network-1, **record-2**, disks-4, stress-4, tools-1 |  |
| D62 | A false object in the archive is never served. | broken by **disks-5** | Held in R |
| D63 | A pruned cluster recovers like a new one: wiped nodes, newcomers and successors start from snapshots. | broken by network-13, reports-6 | Wiped nodes and newcomers held in R, C and E |
| D64 | A folder of another cluster is refused before anything in it changes. | broken by **disks-6** |  |
| D65 | A relay may lie, and nothing false is stored or served. The learner gets past it. | broken by network-4, network-6 | No lying relay was run here |
| D66 | A learner that was down, wiped or cut off catches up under load by itself. | broken by **quorum-2**, **herd-1**, herd-3, herd-6, leads-3 |  |
| D67 | A thin learner verifies every entry and holds every balance. | held | R, C |
| D68 | Voters go on under packet loss and stalled flows over UDP, and over TCP behind a proxy. | broken by network-12, reports-14 | Held in R, C and M, under loss, repeats and reordering |
| D69 | A voter that is far behind catches up under load. *ccb6955 narrowed this to links that carry more than the whole log.* | broken by known-2 | Held in C at 3,000 commands/s |
| D70 | Under overload, Tally saves what it can and refuses the rest early. An abusive caller harms no answer and ends no node. | broken by **quorum-1**, **record-2**, outside-10, access-7, access-10, callers-2 |  |
| D71 | A node that sees two histories keeps the evidence, raises `conflict` and advances no further. | broken by **herd-4** |  |
| D72 | No role implies another, and each method takes only the roles in the table. | held | R, for the methods that its clients call |
| D73 | A client reads only its own entries and accounts, and no other name's legs. A command is stamped with its true sender. | broken by **ledger-2**, access-6 |  |
| D74 | A revocation holds on every current node within 5 s, ends open connections, and is never undone by an older file, a restart or a restore. | broken by **access-2**, **operator-14**, access-3, leads-2 | Held in R |
| D75 | Certificates are renewed and the CA is rotated with no restart, while the log keeps saving. | broken by **operator-1**, **operator-14**, operator-10, operator-11, callers-3 | Rotations by files held in R |
| D76 | A token is good for one join. An enrolled node or user works like an issued one. | broken by **operator-17** |  |
| D77 | Backups hold no keys, and a retired voter erases its own. | broken by **record-7**, operator-5 | Held in R |
| D78 | `/readyz` and `tally status --wait` say that all is well only when it is, and alarms clear once their cause has gone. | broken by **operator-3**, **operator-4**, **herd-2**, operator-6, clients-13 |  |
| D79 | Safety needs no clock. A bit that flips in a voter's memory is never certified. | not exercised | No clock was set wrong, and no bit flipped. See consensus-9 |
| D80 | A state machine's panic, hang or differing state stops or refuses with an alarm, and gives no wrong proved answer. | broken by clients-11, clients-13, design-1, design-6 | Not tried here |
| D81 | A command is dated by the newest certified time: a voter logs that ahead of it once it has moved 100 ms. So a payment is in the statement of the period in which it was made. | broken by **record-1**, **ledger-1**, **money-11** | Shown in R too |
| D82 | A hold reserves its funds for its whole timeout, in log time, and is freed soon after it, also on an idle cluster. | broken by **ledger-1**, **money-11**, consensus-9 |  |
| D83 | A statement that starts where another ends, by index or by time, neither repeats nor skips a line. `FindTime` gives the first entry at or after a time. | broken by **outside-3**, **record-10** |  |
| D84 | `FindReference` gives the entry that booked a reference, `not_booked` only if none did, and `unknown` (exit 5) if that date is forgotten. | held | R |
| D85 | Each asset's balances sum to zero, and a refused command changes no account and is in no history. | held | R |
| D86 | References are remembered for at least 90 days within the bound, and one name's flood cannot push another below an equal share. | broken by money-15, K15 | Not tried here |
| D87 | `tally follow` misses and repeats no movement, and `tally tail` carries on at another node. | broken by **quorum-3**, **money-14**, **clients-1** | No movement was missed or repeated in R |
| D88 | By default a read of the command sees every command saved before it began. `--stale` works while no two voters are up. | broken by callers-7 | Default reads held in R |
| D89 | A read's exit code tells the truth: 1 only if running it again cannot help, 3 if no node could serve it, 4 only if the thing does not exist, 6 only if data does not verify. | broken by **ledger-6**, **clients-2**, callers-7 |  |
| D90 | `--receipt` replaces only an earlier receipt of the same entry. `tally verify` exits 0 only if the result is proved and booked, 4 if refused, 7 if not proved. | broken by **ledger-4**, **money-1** |  |
| D91 | `tally bulk` checks the whole file first and sends nothing if a line is bad. Its counts and its list of refusals are true, and it exits 4 if any line was refused. | broken by **ledger-3**, **money-13**, callers-6 |  |
| D92 | While commands, facts or barriers arrive, a state hash is logged about every second, so every result can be proved a second or two later, from any node. | not exercised | Proofs came in R, and their pace was not judged |
| D93 | An idle cluster moves log time about five times a second, so reads with a staleness limit work on it. | not exercised | R had quiet spells, and the pace was not judged |
| D94 | Commands of one stream reach the log in order at one voter, and every command on `SubmitStream` gets exactly one outcome. | not exercised | R had streams and checked their receipts, but I did not confirm that it judges their order |
| D95 | A pruned node answers old entries, results, proofs, histories and look-ups from the archive. | broken by **disks-5**, tools-5 | Held in R and C |
| D96 | A page of history has at most 1,000 entries or about 2 MiB, and its `next` leads to the following page with no gap. | held | R |
| D97 | A learner that is merely behind stays ready, and one whose log has stood still for 5 s raises `feed_no_source`. | not exercised | Learners raised `feed_no_source` within 5 s in C, but neither half was judged |
| D98 | With retention, a node's disk stays within about twice `retain`, and an idle cluster gives back the room of its empty blocks. | broken by disks-2, storage-7 | Disk use was not measured here |
| D99 | In a successor, users' credentials stay valid, and earlier revocations still hold. | held | R, for credentials only |
| D100 | A tail ends with an error once no node has moved on for a minute, and leaves a node that shows no new certificate for two seconds. | broken by **clients-1**, **money-14** |  |
| D101 | SIGTERM has a voter hand over the lead and finish the commands in hand within about a second. | not exercised | SIGTERM ended every node in R and C. The handover and its time were not judged |

Of 116 rows, 27 held, 82 are broken, and 7 were not exercised.
