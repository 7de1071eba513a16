# The events of `kestrel`, and 400 learners

On separate VMs with eight learners, a swap landed after 0.7 to 2.7 s, one herd took 30 s, a backup 18 to 23 s, and the restored voter 6 to 8.4 s.
Today's design had never run with 400. The figures below are from one 32-core VM with a load of 40 to 130, so only those taken in turn compare. The last section has what separate machines then showed.

## The swap
By the VMs' logs the membership entry took 50 to 100 ms. The rest was preparation.

| what was slow | now |
|---|---|
| The candidate took its notary, restarted its core, and fetched what it had missed meanwhile: 0.5 to 2.4 s. | A spare is issued with its notary. It calls that only when something rests on it, so it can share the sitting voter's. |
| The staying voters dialled it over TCP and then UDP: about eight round trips, or 0.2 s from c. | A candidate says where it is, and each voter keeps an idle link to it. |
| The allowed lag began at 20 ms, and grew by 100 ms a second. | The swap waits only while the candidate gains. Within 50 ms it is level. |
| The second look waited out a pause, and the links were asked for twice. | Neither happens, and the request goes to the leader. |
| Every look called up to eight learners. | It calls none if all three voters answer within 250 ms. |

With real packets at 2,000 commands/s, and the notary issued ahead in both builds, d555b58c landed after 538, 542 and 566 ms, and the new one after 246, 224 and 301, in turn.
Receipts had a median of 45 ms in those runs. In a calmer minute, through the lab's proxies, it was 66, 103 and 67. The lab's operator meets no delay on one machine, so add four round trips to the farthest voter.
The newcomer never needed the feed after its swap. The p99 of the next 5 s was 96, 92 and 97 before, and **117, 90 and 110** after.

An early link had shared its alarms with the seat's holder, and each cleared the other's. It now has none until the swap.

| not taken | why |
|---|---|
| Bind a running candidate to its notary, with no restart | It changes the guard against rollback, to save half a second for a spare that was issued without one. Such a spare still pays that. |
| Leave the voters' reading of their logs to `tally release` | That reading is the command's last 5 to 25 s, and grows with the log. But it is what finds a last copy on the outgoing disk. The command now says first that the newcomer votes. |

Most spares streamed from the leader or from the farthest voter, 42 MB/s over a link that carries votes. The near one had been passed over while the log had yet to start. Such a spare now chooses once more after 3 s.

## What grows with the learners
400 learners ran as processes through a 16 s cut of the scenario, at 500 commands/s. Every check held, receipts had a p99 of 38 ms, the swap landed after 70 ms, and the herds were current after 3.7 and 2.1 s.
Staleness had a p99 of 495, with the learners in the scheduler's idle class. The feed's links took a tenth of a core on voter c. The rest is by reading.

- **A herd called every voter as it returned.** A learner whose log has stood for 1.5 s testifies to the voters, and a hold of 1.3 s passes that mark just after its end. Those 400 handshakes share a queue of 500 a second with the heads' new links.
  Spreading that wait over up to 4 s was tried and taken back. Voters that have gone back wait only 2 s for a witness, and seven learners in eight then spoke too late. The calls still come together.
- **One late machine ended the lab's whole run,** since the clients waited for every learner.
- **The clients' machines pay for reads:** about 0.4 ms for each, mostly in signatures, and 2,670 a second on each of three machines. Sharing one `Trust` would change what the reads test, so they need the cores.
- Three later starts of 400 on this host, by then starved, were not ready within 26 to 60 s or took 44. We suspected the new listing of keys, but with 99 learners the older build took 9.4 and 9.2 s, and the newer 10.3, with as many entries.
  On a quiet machine 400 were ready in 8, 8 and 7 s at ed1fd9d3, and in 8, 9 and 6 s at 34938f4c.
- We suspected the packet filter's long line of addresses, but it takes 1,000 in 0.09 s.

## The herd of 30 s
Six learners were current within 8 s. The other two were those whose hosts withheld 17 and 25% of the run. They fell *further* behind after the release, one by 6 s, though a third of its machine was idle over the run.
A learner applied each block of 16 ms by itself, with two signature checks and several hand-overs between threads, which on such a host take milliseconds each. Waiting blocks are now applied together.
That cause is inferred, and the gain is not measured.

## The backup and the restored voter
A backup of 1.2 GiB took 10.2 and 10.3 s. With the snapshots copied beside the log, and a floor of 192 MiB/s in place of 128, it took 6.8 and 6.7. The third round ran out of time, and the two changes were not timed apart.
Reading one span ahead gave 6.0 twice, and was left out: the test of a backup that retention overtakes was then no longer overtaken. What the higher rate costs receipts needs real disks.

We then profiled a voter that fetched 650,000 entries.

- **One thread applies them, and took 2.2 to 2.6 s.** That is 250,000 to 300,000 a second, as on the VMs. It remains the limit, so a voter does not yet gain on a load of 300,000.
- **A fifth of its CPU hashed rows** for statements that it had no key to sign. It no longer does.
- **Across a change of membership, a learner gave it only 20,000 to 53,000 a second.** We first blamed the busy host. But each megabyte's proof took a connection of its own, in turn, so the voter gave up on learners in most runs and loaded the bare quorum.
  Blocks of a past epoch now share a proof for each 8 MB. One run then gave 115,000 a second from that one learner, to the end. Proofs that come with the blocks, as between learners, would be better, and need a new message.
- **Sources take turns,** so the slowest of four had to send a quarter. All that answer are now used, up to seven. That was not timed.

## On separate machines
Two runs of b57d4eb0 had eight learners, and 0 to 9% withheld from the voters. That is calmer than the runs at the top.

| | |
|---|---|
| the swap landed after | 0.29, 0.24 s |
| `tally replace` took | 4.8, 5.8 s, in which each second's p99 was 44 to 98 ms |
| the backup | 12.1, 13.4 s, so the restore was on time |
| the herds | 2.4 and 2.4 s; 1.9 and 2.4 s |
| the restored voter | **8.0, 7.3 s** |

A learner with 29% withheld now stayed within a second. One with 35%, in a `steady` run, still fell 6 s behind, with little idle time left.
Seven sources gave 214,000 and 251,000 entries a second, as four had, so the limit is in the voter. Its log now says how long it waited for them.

The restored voter took 1 s to start, 4.1 to 4.6 s for the bulk, and **1.8 to 2.3 s for the rest.** Its sources' sizes came with blocks that they had sent long before, so the second lap was tiny, and the third failed to halve it.
The voter then searched three or four times, fell behind during each search, and ended on a paced stream from a voter. Now a lap is judged against the last two, a short one is shared out, a stale source is dropped, and the voter stays with a learner for the end.
These were timed only together, at 8,000 commands/s on the starved host, in turn:

| | before | after |
|---|---|---|
| from the end of the first fetch until it votes, s | 0.81, 0.71, 1.10 | 0.27, 0.12, 0.15 |
| from its start, s | 2.15, 2.42, 3.10 | 1.86, 1.85, 1.15 |

Without the rule on laps, at 20,000 commands/s, it had taken 3.7 and **5.4** s against 4.4 and 2.5.

The test of a fetch from several sources failed once, under the race detector on that host. A source had a second for its stretch even if all were as slow, so a starved voter dropped sound ones. One is now dropped only beside a quicker one.
