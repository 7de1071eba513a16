# The worst seconds of `kestrel`

On separate VMs with eight learners, two runs of b57d4eb0 had a p99 of 52 and 60 ms. The worst seconds followed the swap, or fell while voter a was away.
Four runs of 01c84781 then met a worse network. We traced both from the logs and the lab's bare probes. **None of the changes below has been timed on separate machines.**

## What bounds a catch-up
At b57d4eb0 the restored voter fetched 214,000 and 251,000 entries a second.

| guess | what we found |
|---|---|
| The window of ids | All of the core's work is 4% of the fetching goroutine's CPU. Applying is 75%, and proofs for a past epoch 13%. That profile is from a starved host. |
| The VM's network, since bare round trips to the voter reached 155 ms during the fetch | Probably wrong. On the later machines seven senders gave one 677 MB/s, and its disk wrote 1.9 GB/s. |

In two runs of 01c84781, which [applies faster](the-applying-goroutine.md), it fetched 343,000 and 288,000 a second, of which it waited 0.5 s in 2.9 and 1.0 s in 3.5 for its sources. It was back within 4.0 to 4.5 s in all four.
So its own work allows about 400,000 a second there, and it would gain little on a load of 300,000. Sources take equal turns, so the slowest probably makes most of the wait.

Its start loaded the state for 0.3 to 0.7 s, and then took another 0.3 to 0.4 s, in which it reads 1.8 million ids. The ids are now read while the state loads. A core takes them only if its log ends at the very same tail.

Hashing old checkpoints took 30% of a catch-up's CPU, on other threads. We left it, since one large hash would then fall on the voter's first seconds as leader.

A herd does not share this limit. The sealer sends its 55 MB at 33 to 52 MB/s beyond the log's rate, which takes 1.1 to 1.7 s, to spare the votes on its uplink.

## Reading the log after a swap
For the 5 s in which the voters read their logs, each second's p99 was 44 to 98 ms. Each evicted a tile's range from the page cache, read it batch by batch, and evicted it again.

That was also **wrong**. Linux keeps a large page that reaches beyond an evicted range, so part of a cached log never came from the disk, and damage there went unseen. A cold log was read ahead, evicted, and read again.
The voters now read with `O_DIRECT`, 256 KiB at a time, for a quarter of the time and not a half. After a mismatch they evict whole files, so that the repair sees it too.

A script read 40 MiB in each way, twice in turn, on ext4 with 8 MiB of read-ahead, on a busy host:

| | MiB from the disk | ms of CPU |
|---|---|---|
| evicting, cached | 31, 31 | 65, 67 |
| evicting, cold | 80, 80 | 98, 86 |
| direct, cached | 40, 40 | 12, 16 |
| direct, cold | 40, 40 | 12, 9 |

On a real voter's folder, old and new went through 215,000 and 196,000 entries in 10 s. Profiled side by side for as long, they took 860 and 270 ms of CPU. The host was too noisy to show what syncs gain.
The daily scrub still reads through the cache, and so does a file system that refuses direct reads.

## A bare quorum with a weak host
In one run p99 was 430 to 760 ms for three seconds just after a had left. Voter c's host withheld 13%, and bare round trips between the two that remained were 70 to 217 ms. Two rules then added to c's work.

| what happened | the rule now |
|---|---|
| In all four runs a handed its lead to c, and a's clients follow the leader. While a is present its successors tie, and the slower disk wins, since a leader's sync is partly hidden. | A leader that leaves counts itself as absent, and so chooses the seat nearest its clients. A disk that stays over 3 ms slower still gets the lead a second later. |
| The sealer's notices were late, so c took over the feed with a herd's backlog, at 63.3 s. The receipts recovered as it lost that again, at 65.1 s. | A sealer that has signed the newest certificate is not dead, and gets 250 ms more. |

The bare stalls began at 63.1 s, so the takeover followed the trouble, and we only infer that it deepened it. A second spell, at 70 s, also had such stalls, and no takeover.

## What else the logs showed
- **A p99 of 265 ms with no event.** At that moment the bare round trips were 231, 195 and 118 ms on the voters' three links.
- **The lead at b for a run's first 7 s.** It had moved while the accounts were being opened, and came back after 22.6 s. That fits [a probation](a-voter-that-falters.md), but the log did not say. It now has a line when a voter starts or ceases to falter.
- **Not mended: the lead went between a and b 17 times in 22 s,** mostly after the least wait of 1 s. Both bare links to c had a p99 over 70 ms. Our guess is that whichever link carries the leader's traffic to c looks the longer.
