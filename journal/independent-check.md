# Checking the promises from outside

The lab and the simulator both lean on `verify`, and the lab on `client`, so a mistake there could pass for agreement.
[`tally-check`](../contributing/checker.md) was written from the design, the README and `docs/`, apart from the code that it checks.
Tests have the names here that they had then. Some have since gone with the relay tree or been replaced: see [the changed fault tests](changed-fault-tests.md).

## The approach

It records first and judges afterwards, against the log that the cluster ends with. That log must hash to a certificate that
follows from the genesis. Each answer names its verified index, so it is compared with a naive ledger at exactly that index,
and linearizability needs no search. A general linearizability checker was only reasoned about: it would have ignored those indexes.

At first it spoke only JSON. When nodes began to read framed streams in sweeps and to answer some reads in line, none of that code
was reached, so half of its calls now use a second implementation of the framing. Using the Go client would have been shorter, but
that client verifies and retries, and so would hide the very answers that are to be judged.

Many 30 s clusters were chosen over one long one, since each ends in a demand for recovery and a whole judgement, and a record
stays small. The price is that nothing here ages for longer than about a minute.

## Each promise, and its check

| promise | where it is made | how it is checked |
|---|---|---|
| P1 Saved | design | The leaf of what was sent is at its receipt's index in the final log. |
| P2 One history | design | Every certificate's root, every answer's root and every entry served, attachment included, is the final log's. |
| P3 Prefix | design | No read of a learner shows less than one that ended before it began, across kills, reboots and lost disks. Tails resume with no gap. |
| P4 Membership | design | The handovers chain from the genesis and match the log's membership entries. Every certificate has two seats of its epoch, and a size inside it. No key or identity returns. |
| P5 Stale, never wrong | design | An answer's certificate is for its verified index, it holds an entry exactly if that is below the index, its proofs verify, and balances and histories are the naive ledger's there. |
| P6 Restore | design, catalogue | After a restore, wipe, reboot or real rollback, a voter votes only with a key admitted past everything shown before the loss. P1 and P2 cover conflicts, with the ambush to provoke them. |
| P7 Once | design | No id is in the log twice, and nothing that nobody sent. Resends get the same index and result. `already_exists` only for a real clash. |
| R7, the horizon | design, api.md | No id is refused inside the horizon or appended behind the forgotten boundary. A final "not found" is never in the log. |
| Freshness | api.md | A barrier read reflects all that anyone was shown before it began. `minIndex` and `maxStalenessMs` hold. |
| Log time | formats.md | Time, size and the forgotten boundary never fall from slot to slot, and a slot has one tail. |
| The ledger | ledger.md | Every result and back-link is the naive ledger's, whose balances sum to zero by construction. |
| State hashes | state-machines.md | Two different seats logged the claim, both roots are right, and the result's proof verifies. |
| Roles | security.md | A client is shown only its own accounts and commands. |
| Recovery with no operator | catalogue, runbooks.md | Every node is ready within a minute, every voter saves, and every node serves the whole log, from the archive if need be. |
| Any two voters suffice | catalogue | With the third dead, paused, mute, deaf or half cut, both others save. |
| Damage is never served | catalogue | P2 and P5 under corruption. Only a damaged node may exit, and none may panic or raise a conflict or state alarm. |
| A stream answers each command once | api.md | No outcome is for a command that is not waiting, and after the recovery no open connection owes one. Framed answers get every check above. |
| SIGTERM ends a node | CHANGELOG.md | It ends within 20 s under any other fault, and with no panic. How long the hand-over stalls clients is left to the lab. |
| A restore spares the only copy | storage.md | With another voter dead, `tally restore --overwrite` is refused and no byte of the folder changes. |
| A rolling upgrade | runbooks.md | With `--upgrade-from`, an earlier release makes the cluster, and nodes are upgraded one by one among the faults. Every check above applies. |
| The detour | api.md | An `expected` outcome gets every check of a receipt. It names a leaf that the stream named, comes at most once, is never for another submitter's command, even to a reader, and is never a verdict on the id. None is owed. `leader` is a seat or zero. The client's choice of route is left to `client`. |
| A relay passes on only what it has verified, though before it stores it | design (R11), learners.md | P2, P3 and P5 at its children, while relays are killed and lose their disks. These relays do not lie. |
| Standby feeds and trailing fetches change only where blocks come from | learners.md | The same, under pauses, cuts and slow links. A coverage build showed bridges at 4,000 commands/s. |
| A lagging voter fetches from learners, and no learner can keep it out | learners.md, `internal/feed` | P1, P2, P6 and the recovery at 4,000 commands/s, where a coverage build showed such fetches. A lying learner is left to `TestALearnerThatCallsItselfAVoterCannotKeepAVoterOut`. |
| A voter with borrowed ids orders as the others do | protocol.md, state-machines.md | P7 and R7 where voters take snapshots. No voter may log that another signed a different tail. |
| Giving way on a disk, or to a busy machine, costs only time | storage.md, learners.md | P1, P3 and the recovery, with every cluster's nodes sharing one disk's turns while some are paused. The page cache was never near its limit, so that rule is left to `internal/store`. |
| A stream that floods leaves room for others | `internal/api` | Not here: the load never fills a voter. Read, and left to `TestStreamsThatFloodLeaveRoomForOthers`. |

[contributing/checker.md](../contributing/checker.md#what-it-leaves-to-the-others) lists what it cannot check.

## Does it catch anything?

Each check has a test that breaks a real record in its way. These bugs were also planted in the real binary:

| planted | schedules that failed | check |
|---|---|---|
| A learner exposes a prefix below its mark | 2 of 2 | P3 |
| A voter trusts its disk without checking the mark | 5 of 9 | P6 |
| A forgotten id is appended | 1 of 1 | voters exited, and no recovery |
| Any two voters are a quorum, proven or not | 0 of 2 | none; this one is left to the simulator |
| A sweep hands one stream's outcomes to another | 1 of 1 | an answer to a command that was not waiting |
| A sweep keeps the start of a frame in memory that it reuses | 1 of 1 | P1 |
| A stream drops one answer | 3 of 3 | the recovery. The first two failed only as time ran out, since an idle connection closes after a minute. The wait for answers is now 30 s. |
| `tally restore` does not ask the other voters | 3 of 7 | the refused restore, in each of the last three schedules' five ambushes. The other four probably drew no ambush, or had no backup yet. An ambush now takes one. |
| A voter answers an expected leaf for any user | 1 of 1 | expected receipts, and roles |
| An expected receipt's index leaves out the block's earlier runs | 1 of 1 | expected receipts: the voter called it a clash |
| One voter starts its core with no ids | 3 of 4 | different tails, each time. No voter exited. R7 in two; the third stalled after a reboot of all, when a quorum is all three. |

## Bugs found

**With retention, saved entries could be lost for good (P1).** Three of eight schedules with retention ended with a
node that could not serve the entries just before its snapshot. The archive takes whole packs of 4,096, and a node lent its newest
snapshot, which lies inside a pack. Only nodes that had not started from it held that stretch. Wiping the three voters in turn on a
quiet log, which the fault model allows, left it nowhere: `TestEveryEntryOutlivesWipingEachVoterInTurn` failed that way. An archive
that was down would have widened the stretch to everything not yet archived.

Since 7f2d37a a node lends only a snapshot whose earlier entries are all archived, and prunes no further than that one. It costs up to
two more snapshots on disk, and a newcomer replays about one more snapshot interval. Archiving part of a pack, or sending the stretch
with the snapshot, were only reasoned about: the first changes a stored format, and neither helps while the archive is down.

The first form of that fix asked the store how far the archive reached, which it knows after a start only once it has compared its whole
log. A restarted node then lent nothing for that long, or for as long as the archive was down. It now lends its oldest snapshot at once.

**A voter that started from a snapshot could order with an incomplete id window (R7, recovery).** Found at ef6db4d, in code that 448965f has too:
seed 186792583002, with retention, at 4,000 commands/s. A restored voter took a snapshot at 84,956, and then the ids newer than the *lender's*
forgotten boundary. Its own log's boundary was 512 ms older, so it lacked 1,974 ids that still counted; the two stores were compared afterwards.
The feed usually carries such a voter past the difference. Here the leader had just been rebooted, so the third voter was stalled, and a stalled voter retells its last
slots. The restored voter expanded them to a size that no slot of the log has, which fits a resend of an id that it lacked. It paired that tail with the
others' signatures, which are matched by the chain hash alone. Its verifier refused the block and it exited, again at every start, and the cluster
stayed down for the rest of the minute. Nothing wrong was certified, since that would take two voters with the same gap.
5693e1f and 29c1eb7 fixed both halves; see [the-lent-id-window.md](the-lent-id-window.md).

It showed once more, in a voter that still ran 448965f: seed 904598368641, upgraded from that release, at 4,000 commands/s. Voter `b` took a snapshot at 17,607
and borrowed ids from a lender whose boundary was 256 ms past the one that `b` then stood at. A client resent an id from that gap, at index 8,704, and `b` expanded a slot
to 30,701 entries where the log has 30,700. It exited 34 times in four seconds. Then a restart upgraded it: it logged the different tail once, voted 0.2 s after its start, and every other check held.
So a cluster is open to this bug until its last voter is upgraded, and an upgrade cures a voter that it has struck.

Since a voter now outlives a different tail, the exit that first showed the bug no longer comes. The checker now fails a schedule on the voter's log line too.

**A lying learner could keep a lagging voter out (recovery).** Found by reading d22bd9b. A voter called learners, kept the voters' addresses that
any offer named, and believed an offer's claim to be from a voter. A mock learner that names itself, claims a longer log and then sends nothing of use
became the only source: the voter had 38,000 of 130,001 entries after 130 s. At 448965f the same test took 0.2 s. When a voter took such addresses only
from peers with the voter role, it took 1.2 to 1.3 s in three runs. 24b0dc4 made that change, and its test hangs if the role is not checked.

## Runs

All on a 32-core VM that was busy with other work, with fresh seeds.

| code | commands/s | schedules | cluster-minutes | faults | failed |
|---|---|---|---|---|---|
| before the fix | 500 | 22 | 11 | 500 | 3, the bug above |
| its first form | 500 | 37 | 18.5 | 847 | 0 |
| its first form | 2,000 | 7 | 3.5 | 162 | 0 |
| its first form, all with retention | 1,000 | 12 | 6 | 346 | 0 |
| 9b1946e | 500 | 52 | 26 | 1,270 | 0 |
| b3f724a | 500 | 20 | 10 | 501 | 0 |
| 80123f3, the first release's code; 12 clusters at once and nothing else | 500 | 143 | 71.5 | 3,484 | 0 |
| many commits of the work on speed, 01632f3 to 9ff83f4, some upgraded from 824ca7d | 500 or 2,500 | 193 | 96.5 | 4,778, upgrades included | 0 |
| 9ff83f4; 16 clusters at once, with data in memory | 500 | 138 | 69 | 3,288 | 0 |
| 9ff83f4, with data on the disk | 4,000 | 6 | 3 | 149 | 0 |
| 9ff83f4, built with the race detector, which reported nothing | 500 | 5 | 2.5 | 126 | 0 |
| 9ff83f4, upgraded from 824ca7d | 500 | 10 | 5 | 225, and 47 upgrades | 0 |
| ef6db4d, with expected leaves; seeds from 559461740938 | 500 | 30 | 15 | 718 | 0 |
| ef6db4d, upgraded from 448965f | 500 | 30 | 15 | 726, and 127 upgrades | 0 |
| ef6db4d | 20 | 16 | 5.9 | 311 | 0 |
| ef6db4d, built for coverage; seeds from 186792583000 | 4,000 | 7 | 3.5 | 177 | **1**, the id window above |
| 9c3ce39; 12 clusters at once; seeds from 228930362488 | 500 | 144 | 72 | 3,496 | 0 |
| 9c3ce39, likewise; from 304354339403 | 500 | 127 | 63.5 | 2,981 | 0 |
| 9c3ce39; from 555076642253 | 4,000 | 43 | 21.5 | 1,009 | 0 |
| 9c3ce39; from 270218059076 | 4,000 | 42 | 21 | 994 | 0 |
| 9c3ce39, upgraded from 448965f; from 459275050629 | 500 | 48 | 24 | 1,194, and 230 upgrades | 0 |
| 9c3ce39, upgraded from 448965f; from 904598368637 | 4,000 | 28 | 14 | 654, and 119 upgrades | **1**, the id window in a voter not yet upgraded |
| 64e353e; 16 clusters at once; from 272274317568 | 500 | 157 | 78.5 | 3,807 | 0 |
| 64e353e, upgraded from 824ca7d, run by its author; from 701343770223 | 2,000 | 33 | 16.5 | 921, with 156 upgrades | 0 |
| 64e353e; 8 at once; from 454960067816 | 4,000 | 22 | 10.5 | 501 | **1**, before its first fault; see below |
| 3f731ec, which only tidies two functions; run by its author; from 701934361174 | 500 | 128 | 64 | 3,146 | 0 |

The four runs of ef6db4d judged 271,133 answers to expected leaves.

The logs of 9c3ce39 were searched for different tails, but for the first run's and two schedules of the third. In those logs voters took 115 snapshots.
The simulator passed 30,000 fresh seeds on that code, from 2,060,927,049.

Seed 454960067824 failed at its first start, and was not run again. Its first command had no answer for 10.3 s, which is past the checker's 6 s horizon, so the last try got `out_of_range`.
A look-up found the command in the log, and no promise was broken. The stall was very probably the checker's own. Four other new clusters waited too, and all five went on within 2 ms of each other.
Meanwhile this one's voters certified a tail every 180 ms, and their logs hold four copies of the command, one for each framed try and none for the JSON tries that timed out.
That fits TLS handshakes that hung in the checker: Go's cache of certificates reads a weak pointer, which waits while a collection is ending, and the checker was judging three large records.
That cause was read in Go's source, and not provoked.

The two changes to the feed after 9c3ce39 alter only when a learner waits or fetches from other learners, and what it fetches is verified as before. The logs at 4,000 commands/s show two such fetches.

A reading of the changes from ef6db4d to 9c3ce39 found no way to break P1 to P7. It left two weaknesses, neither of them provoked. A process that holds the disk's turn for just under 5 s at a time
is never taken for frozen, and slows every learner's sync and every snapshot on that file system to its pace. And a voter that borrows ids from 448965f waits while no lender has a snapshot to offer.

The run of 138 schedules judged 2,210,080 receipts, 1,924,102 learners' answers, 630,095 certificates, 207,527 resends and 687 readmissions.
The simulator also passed 15,000 fresh seeds on that code, from 8,000,000.

The two releases were also run side by side, outside the checker. A data folder, a backup and an archive that 824ca7d made under retention audit
to the same roots with both, and its backup restores. Its `tally bulk` ran through a rolling upgrade with no error and the exact balance.

Neither the runs up to 9ff83f4 nor a reading of the changes from 824ca7d to there found a bug in the product. The checker's load is far below 40,000 commands/s
and its disks never fail, so a learner that gives way on a congested disk, a torn write among a voter's zeros, and a catch-up
of millions of entries were read here but not provoked.

A second reading of the fix under [Bugs found](#bugs-found) showed that a learner with no archive could still lend a voter such a snapshot. Since 80123f3 it lends only to learners.
It left three weaknesses open: retention freed nothing while the archive lagged, a deleted snapshot let an uncovered one be lent, and a damaged
one was never replaced. e1698af closed them, each with a test in `internal/replica`; see [snapshots.md](snapshots.md).

## Fault tests that were changed

| commit | change | as strict? |
|---|---|---|
| c208c2b, 3f2b8cb | The simulator counts a candidate's lost disk, and a second process, as an unfinished loss | Yes. Both only put off a second seat's loss, as the fault model does. With both undone, 8,000 seeds broke no safety check and stalled twice, each time with voters that had stopped over two lost seats, as R10 demands. |
| 3128cdb | The simulator's id window is ten times larger, and applying is not delayed once faults end | Slightly milder, for its latency tests. With both undone, 8,000 seeds pass, so it hid nothing. |
| e115a08 | The simulator also ends with two voters, one restarted or vouched for | Stricter |
| 44b07a3 | `many-accounts-restarts` is shorter and retains less | The same load and faults, closer together, and its wipes now need a snapshot. Its kills come after 28 s of load and not 40 s. |
| 7ae312f | When the lab lifts a `slow`, bytes on their way arrive within 1.5 round trips | **No.** It is a fair model of TCP, but in `slow-leader` half of the slowed bytes now get less than the 500 ms, and two voters are no longer slow at once. Reverted in 0046162. |
| 22e3b8b | The expiry test restarts a peer to force a new connection | Yes. The old test contradicted security.md, and the new one also needs the renewed voter for a quorum. |
| 2f695f2, 1a9fe11 | The rotation test counts lapsed connections, and reloads the user's files between steps | Yes. The count is the promise, where the log line was a proxy for it. The reload is the runbook's step, though a client's own noticing is then not tested there. |
| 1a9fe11 | The refusal test of `tally replace` retries until the cause is named | For safety yes: every try must be refused. It no longer shows that one 2 s try names the cause. |
| 0cb509c | The README's test tolerates `disk_filling` and `voter_slow_disk`, and the credentials test waits only for its own alarms | Yes. Those alarms are true of a test machine, and every other still fails the README's test. |
| 1cc8a03 | The bad-relay test tampers with the connection | Stricter: one more fault, and each must strike. |
| bffebed | The lab counts a swap as done if a later swap has retired its spare | Yes. It needs the membership that seated the spare. |
| ec1dddb | The lab's own short tests no longer demand that every submitted command was saved | **No.** That was the one check there that a cluster keeps up after its faults. Put back in dc2102d. |
| 2d52724 | The simulator counts a retired machine's loss as unfinished until its disk says that it is retired | **Milder, and it narrows the fault model.** In seeds 542833 and 605809 at most one *sitting* voter had lost data at a time, and the model did not mention retired machines. The narrowing is justified: the three old machines see only reboots and one loss, after which R10 must go on. One restored retired machine is still played, and the flag that outlives a readmission costs 1 loss in 4,700. But its advice falls short, since no retired machine's raw copy is needed. A scripted run forked with one retired machine cut off, one wiped, and a sitting voter rolled back to a raw copy and rebooted. What prevents that is to switch off and revoke each retired machine, as the runbook does. |

A few tests were corrected before their first commit, so only their present form could be read. The replica's mock snapshot source passes
on a close, as a real connection does. The API's role test still demands both the grant and the refusal for each role and method.

### Since the first release, 824ca7d

No scenario file changed. Tests that were only added, or that follow a changed signature, are left out.

| commit | change | as strict? |
|---|---|---|
| 0708276 | The lab and the checker pass `--risk-data-loss` to `tally restore` | Yes. It plays the same losses as before, which the new refusal would have skipped. The checker now tries without it first, and demands the refusal in each ambush. |
| 0708276 | The bulk test counts chunk lines, and not all lines, before it interrupts a run | Yes. It stops at the same chunk. |
| e923358 | `TestVoterGetsItsIDWindowWithASnapshot` fetches as a learner, and restarts as a voter | Yes, for the id window: every assertion stands. A voter's own fetch from a node with no archive is now refused, and a new test demands that. |
| 7f51d6e | The lab reads the log back side by side, and its ledger keeps accounts in pages | Yes. Entries still reach the judge in order with no gap, each is hashed by the lab, and a failed stretch fails the run. |
| 90e0fb9 | The lab makes room so that its own collector seldom runs, and draws attachments from AES | The load and the checks are the same. But latency no longer includes collections in the clients' process, so part of any gain is the lab's. |
| 120422b, cd558c5 | The lab's links use CUBIC, and a delay runs from the kernel's stamp of arrival | No byte crosses in less than the scenario's delay. The proxy's own wake-up is no longer added, so figures from before and after do not compare exactly. A saturated link gains up to 20 ms of queueing. |
| c7a113a | A learner that was wiped between two probes counts as behind | Stricter |
| 38726b4 and later | The simulator's latency tests keep each connection in order, and allow a gap of 110 ms where it was 200 | Stricter |
| 0607587 | `TestCrashAtEveryStepOfARestore` takes a lock around each crash | Yes. A restore now copies files side by side, and every step is still crashed. |
| 4e1be06 | The replica's harness waits on a channel for each transfer, and not on one `WaitGroup` | Yes. The race was the harness's own. It still waits for every transfer that has begun, and no assertion changed. |
| c6babc4 | The test of a deaf stream sends 160,000 bad commands, and not 400,000 | Yes. That is still about five times a stream's bound, and every one must be answered. |
| ac8f95f | A busy voter's segments now end in zeros, where most of the checker's flips would have landed | That made the checker milder, until it was changed to aim seven times in eight before the zeros. |
| 96eace4 | The lagging-archive test restarts its node before the archive returns | Yes. It had waited for a step that an earlier attempt could split. Every assertion and bound stands. |
| 37002d9 | The bad-relay test chooses another relay if the first loses its children before its fault strikes, and also checks the last attachment | Yes. The old test once waited in vain for the strike, while every learner kept up; the new one chose again in 4 of 2,651 runs. It no longer notices, by chance, a relay that is left for not forwarding. |
| b915de5 | The test S3 server takes ports from below the kernel's range | Yes. Another test's connection had taken one. |
| d941160 | Across machines, the lab picks the leader by the majority of five looks, after two machines killed different voters for one event | **No.** It favours a leader that has just been deposed. It was replaced by the single look as before (83243d7), with an earlier one to go by if that is late or finds no leader. That is as strict but for the fallback, which may name a deposed leader. A change of lead at that moment can still split the machines. |
| 31c4ab5 | A lending test waits until the first drop outlasts a kill | Yes. In 51 of 536 runs on a starved VM the node had restarted with its whole log, and safely lent nothing; afterwards in none of 411. No test covers a kill at that moment by design. |

### Since 448965f, up to ef6db4d

No scenario file changed, and no limit or seed of an existing test.

| test | change | as strict? |
|---|---|---|
| The request and response parsers' fuzz tests | They know the new fields, and skip a request with too many leaves as they do one with too many commands | Yes |
| `TestBadRelayCostsUnderASecond`, `FuzzDecode`, `TestFigures` | One more conduct, message and figure | Stricter |
| The client's model voters | They can name a leader and expect commands | Yes. They name none unless a test asks, so the older tests never take the detour. |
| The relay graph's simulated network | A handshake is three steps that add up to the old one. A narrow uplink drains while the log stands still, and keeps unused capacity for 100 ms. | The uplink is slightly milder. With the old one put back, every test of 448965f passes, so it hid nothing. |
| `TestACommandNeedsNoAnswerFromTheVoterThatExpectsIt`, new | It waits a second after the kill, since it first failed | The wait is sound: without it the test fails at the same 33.5 and 40.2 ms with the detour taken out, so that was the failover. It catches a client that keeps finished commands. But it also passes with the detour taken out, since it never demands that the follower was told anything. |
| The checker's own sample record | A new one, with expected leaves | Yes. Every planted breach stands. The old key after a reboot is now planted after one voter's reboot, and not that of all nodes. |

### Since ef6db4d, up to 9c3ce39

No scenario file changed, and no seed. Where a verdict says that a break is caught, the product was broken that way and the test was run.

| test | change | as strict? |
|---|---|---|
| `TestVoterGetsItsIDWindowWithASnapshot` | The voter gets the log before the ids | The new line is sound, since the test demanded the bug's own state. **But the test is milder.** Its impostor sends no boundary, so it is now refused for that, and no test of `internal/replica` or `internal/snapshot` fails without the check that a lender holds a seat. At 448965f this one did. An impostor that first sends a boundary of zero catches it again. |
| `TestExpectationsAreBounded` | Replaced by one with three submitters | Yes. One submitter has the same exact bound. The total may now pass it, by design. A missing bound and a missing share are both caught. |
| `internal/store/yield_test.go` | Rewritten with the pacer; two tests moved to `internal/disk` | Yes for rests, their end, and syncs, and it now drives a real store. Five breaks were caught. **Milder in two bounds that the product gave up:** a learner's sync no longer comes within a minute, and its backlog is bounded by the machine's cache and not by its own share. No promise rests on either (R12). |
| The standby tests | Log time follows the wall clock | Yes. Both also pass with the old log time. Two weaknesses are older, and show at ef6db4d too: the stall's test can pass with no standby at all, and the dead parent's passes with `maxBridge` a thousand times longer. |
| The checker's sample record | The old key is planted after one voter's reboot | Yes. The judge uses the fault's name only in its message, and real schedules still reboot all nodes. |
| `TestACommandNeedsNoAnswerFromTheVoterThatExpectsIt` | It demands that the follower was told something | Stricter |
| The backup tests | They pass no rate, which is the new default | Yes |
| The store's crash tests, `TestMemBehavesLikeOS`, the simulator's bench | They follow changed signatures, and the bench's pace is a field with its old value | Yes |

### Since 9c3ce39, up to 1f98974

No scenario file changed, and no seed.

| test | change | as strict? |
|---|---|---|
| The checker (e1a050c) | A logged different tail fails the schedule | Stricter. It reads the log of every node, retired ones too, across restarts. A test has since tied its words to the voter's. |
| `TestVoterGetsItsIDWindowWithASnapshot` | The impostor sends a boundary | Stricter. Without the seat check it failed 5 runs of 5. |
| `TestABridgeFetchesWhatIsNewAndThenGivesUp`, new | | It failed its one run with `maxBridge` a thousand times longer. |
| `TestAShortStallIsBridgedFromAboveTheParent` | It holds up only a block that the child lacks | Stricter, **but with no standby it still passed 10 runs of 42** within 4 s, since the block may be on its way to another child. It now holds up only the child's own connection, and so passed none of 60 without the standby, and 20 of 20 with it. |
| `TestABacklogWaitsOnlyForABusyMachineAndStillGainsOnTheLog` | A wait's excuse must end | Stricter. With a second's excuse for any wait, as before, it failed 10 runs of 10. |
