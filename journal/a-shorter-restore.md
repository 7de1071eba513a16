# A shorter restore

## The problem
In `kestrel` on busy VMs, a restored voter was down for 10.4 s where the scenario asks for 5, and its state loaded in 0.5.
Its backup took 23 s, which made the restore late. The lab restores with `--risk-data-loss`, so our first suspect, the other voters' reading of their copies, had no part in that.

A restore ran three stages in turn: check, delete, copy. A backup ended by reading all of itself back for its manifest, after the store had evicted the older part from the page cache.

## Decisions
- **The pass that hashes a backup's files also copies them,** into `restore-staging/`, while the log is verified beside it. The hash is of the copy, so the CRC that tied the two passes together is gone.
  The checks for a last copy still come last. A refusal deletes the staged files, and after a kill the node does.
- **With less free room than twice the backup,** or where a copy fails, the same function copies after the deletion. So no restore needs more room than before.
- **The copy is `copy_file_range`,** which should clone on XFS and Btrfs. We had only ext4 and tmpfs, so no clone was seen.
- **The old log's files are deleted a few at a time.**
- **A backup hashes files as it writes them.** Only a file that was written over is read back.
- **Another cluster's backup or folder is refused before the lock is taken.** The lock made a file, and without `--overwrite` the refusal only said that the folder held a log.

## Figures
The folder came from the lab, with 838,000 entries and 10 million accounts. Its backup has 1,515 MB, of which 458 are snapshots. Each command read from tmpfs and wrote to ext4,
on four cores of a host with a load of about 150, so wall times are rough. Each wrote and synced 1,515 MB.

| | before | after |
|---|---|---|
| restore, s, in turn | 6.5, 4.9, 4.4 | 3.2, 3.3, 3.3 |
| its CPU, s | 8.2, 9.4, 7.3 | 6.9, 6.1, 6.6 |
| its reads, MB | 4,167 | 4,167 |
| backup, s, in turn | 12.2, 15.5 | 14.9, 13.3 |
| its CPU, s | 11.1, 12.2 | 12.0, 11.8 |
| its reads, MB | 3,185 | 1,670 |

A restore now checks and copies in 2.9 s, deletes in 0.3, and renames in 0.01. In a busier minute staging alone gained nothing (7.9 s against 7.7), and deleting one file at a time took 1.2 of those.
In another it gave 7.4 against 8.8. Overlap needs idle processors. The voter then started in 0.4 s, once, from a warm cache and with three entries to replay.

The backup's gain did not show in time here, where it was read back from the cache. In a calmer minute it took 7.8 s: 6.6 for the log, of which 2.1 were rests, 1.1 for the snapshots, and 0.06 for the manifest.
Its profile is flat: a fifth reads and hashes entries, a fifth writes and hashes files, and an eighth hashes results.

## Tried and dropped
- **Reading two spans ahead in a backup** gave 6.9 s against 7.8, once, since the rests grew to 2.9 s. It takes more processors from the voter at once, and we could not measure p99.
- **Moving the old log aside for the node to delete** would save the last 0.3 s, but its room would stay taken until the node starts. Three tests that interrupt a restore at its first removal also no longer found the old log in place.

## What is left
- On a busy machine a backup is paced to 128 MiB/s, which alone makes 13 s of 1.8 GB. Whether more would raise p99 needs real machines.
- Without `--risk-data-loss`, the other two voters read the entries after the backup's end during the outage, at half duty. Keeping the old log until the voter is whole again would spare them that, and was not built.
