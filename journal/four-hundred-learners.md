# Four hundred learners on separate machines

## The questions
1. Does `kestrel.json` save every command, and does every learner catch up, with 400 learners of two cores? [The only run so far](where-the-time-goes.md) failed, and so did both [runs of forty](forty-learners.md).
   One machine cannot tell: 400 learners need about 300 cores at 40,000 commands/s.
2. Do 400 learners cost the voters or the receipts more than eight? That takes runs of both sizes on the same voters.

The cluster starts with forty learners, and grows only after that run.

## The runs
`kestrel.json` ran once at each size, on the same voters' machines, with data on disk. The VMs were taken as they came: 8 cores for a voter, and 2 for a notary or a learner. The three runs took about 270 core-hours.
The reports are `pool/kestrel-relieved-*`. **All three miss the targets, and the run of 400 failed.** No case that was judged showed a wrong answer. Times are in ms unless stated.

| | target | 8 learners | 40 | 400 |
|---|---|---|---|---|
| Commit | | 368a312e | 368a312e | a957a9b3 |
| The most that a host withheld from a voter | | 29% | 24% | **64%** |
| Commands refused; the longest gap | 0 | **108,584;** 228 | 0; 172 | **809,327; 13,223** |
| Receipts: p50; p99 | p99 under 50 | 97; over 1% refused | 93; 495 | 143; over 1% refused |
| Their p99 in the 5 s after each release | under 50 | refused; 117 | 732; 274 | 1,630; 4,220 |
| Learners that never drew level | 0 | 0 | **1** | 0 |
| The median learner's lag at 9, 18 and 54 s | | 132, 96, 112 | 2,370, 152, 541 | 104, 82, 139 |
| Staleness: p50; p99 | p99 250 | 100; 2,690 | 266; 6,050 | 139; 2,980 |
| The median learner is current after each release, s | | 14; 2.4 | 25; 16 | 11; 42 |
| Current within 5 s of each | 99% | 1; 7 | 0; 0 | 0; 0 |
| The swap landed after | within the hold | 891 | 555 | **1,166** |

The answer to the first question is no for the commands, and yes for the learners. The earlier run of 400 left 48 learners behind, and its median lag was 7 s before any fault.

## What 400 learners cost the voters
These are from 8 to 19 s, before any fault. Each voter also has 1,000 clients' connections.

| | 8 learners | 40 | 400 |
|---|---|---|---|
| Commands saved a second | 35,400 | 40,100 | 39,900 |
| The three voters' machines: busy cores; MB/s out | 8.6; 208 | 11.4; 258 | 9.9; 222 |
| A voter's connections | 1,068 to 1,073 | 1,076 to 1,100 | 1,066 to 1,085 |
| Calls to a voter in a second | 1 to 2 | 3 | 2 to 5 |
| A voter's memory, GB | 1.4 to 1.8 | 1.6 to 1.8 | 1.7 to 1.9 |

**While the log runs, no growth shows beyond the noise of the hosts.** For each command saved, 400 learners cost 2% more processor time than eight, and 5% fewer bytes. The receipts cannot be compared, since both runs refused some.
**In an outage the voters' work does grow.** At the first release voter c took 477 calls in a second. While the log stood it had 2,650 connections, since each learner is a witness to every voter, and looks for a source.

## The causes
- **With 400, a starved voter was seated.** The spare's host withheld 64%. It had kept up as a follower, but voting costs nearly three times as much, so it fell behind as soon as it had seat b.
  When a was stopped for its restore, the spare voted within 0.8 s, though it was 160,000 entries behind. With c it saved 10,000 to 30,000 commands a second for about 10 s, and then ever fewer.
  The standstill of 13 s came once its gap was filled. It used all the two or so cores that it got, its syncs took 1.5 s and its links went silent. Voter a was soon level, but could not be readmitted without it. There is no profile of what used those cores.
  This is the third run in which one such host has decided the result. `tally replace` checks a spare's room only by the time that applying takes, and that let this one through.
- **The second release says little of the feed.** Learners took in the backlog, but entries from 64 s on were readable only at about 102 s. We infer that they waited for a second voter to confirm the state, since clients waited 30 s for that too.
- **With eight, the voters' hosts withheld 30 to 55% from 8 to 19 s.** The cluster saved about 34,000 commands a second from 4 s on, and began to refuse at 24 s.
- **With forty, nothing was applied for 3 s after each release.** The sealer sent its whole window while links were still opening, and the holes were then fetched level by level. The newly seated voter also made every slow learner a relay again, in the middle of the backlog.
  [Both were mended](bugs/herd-13.md) before the run of 400.
- **With 400, the first backlog took 13 s, and learners were the limit.** The sealer waited 7.5 s for the heads, and 0.4 s for its commands' sake. Even learners on calm hosts had only 0.2 to 0.5 of their two cores idle.
  59 relays had been [relieved beforehand](room-for-a-backlog.md), and 42 more were in the backlog, which is all that may be. The rest then sent 70 MB/s for a log of 42.

| a learner's host withheld | learners | staleness: p50; p99 | current after the first release, s: median; last |
|---|---|---|---|
| under 5% | 71 | 122; 894 | 10.5; 13 |
| 5 to 15% | 206 | 138; 1,510 | 11.1; 90 |
| 15 to 30% | 89 | 160; 3,430 | 12.2; 96 |
| over 30% | 34 | 309; 9,120 | 82; 123 |

## The line that says VIOLATION P4
It means only that the run did not show its case. The swap was logged at index 854,816, under 0.2 s after the learners were released at 849,915, so none had to catch up across it from inside the hold.
No promise about membership was broken. The refusal that the line quotes came later: `tally replace` kept failing, rightly, until the new voter voted. The lab now gives the index there.

## What follows from it
1. A starved voter is still the largest risk. `tally replace` should judge a spare by what its host withholds, too.
2. Two shared cores are too few to catch up in 5 s at this rate. A learner's machine is 70% busy in following the log, and a third of that is the tunnels of this network.
3. A quarter of the learners as leaves is too many for such hosts. The cap should follow the room that the other relays have.
4. The simulation gave a median of 3 s, and the machines 11. It lacks the voters' pauses and budgets, and its hosts were fitted to a calmer day.

## The second run
**The question:** does the log keep going on 400 machines, now that `tally replace` [refuses a spare without cores](a-spare-without-cores.md) and a starved voter [votes before it serves clients](votes-before-clients.md)?
One machine has shown each change alone. It cannot show them beside 400 learners at full rate, or under a host that really withholds time. A smaller cluster would lack the learners' calls in an outage.

It ran once at f7ba299d, with two spares, and took about 195 core-hours. The report is `pool/kestrel-two-spares-400-learners.txt`.

| | a957a9b3 | f7ba299d |
|---|---|---|
| The most that a host withheld from a voter | 64% | 13% |
| Learners whose hosts withheld over 15% | 123 | 43 |
| Commands refused; the longest gap | 809,327; 13,223 | **0; 76** |
| Receipts: p50; p99 | 143; over 1% refused | 47; 390 |
| Staleness: p50; p99 | 139; 2,980 | 66; 657 |
| The median learner is current after each release, s | 11; 42 | 2.7; 2.5 |
| Current within 5 s of each | 0; 0 | 350; 379 |
| Learners that never drew level | 0 | 0 |
| The swap landed after | 1,166 | **4,745** |

**The log kept going, but the run does not show that the two changes did that.** The hosts were much calmer, no voter was starved, and the first spare was accepted. The feed had hardly changed, so the learners' gain is likely the hosts'.

- **The p99 is 160 and 171 in regions a and b, and 689 in c.** One of c's two clients' machines had 60% of its time withheld, and the lab's own sends were up to 0.9 s late. The bare round trips between the first three voters had a p99 of 60 to 65, so no build could have shown 50 here.
- **The swap again missed the hold, so the lab fails the run.** `tally replace` asked for it 4.6 s after it began, and it was logged 0.1 s later. It waits for the spare to be level first, and the learners' backlog was being sent meanwhile. Where those seconds went was not traced.
- **16,598 reads had no answer.** The first was refused by a lagging learner whose state two voters had not yet confirmed.
- **1,000 machines were not run,** since 400 have not passed.
