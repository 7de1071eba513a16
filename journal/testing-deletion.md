# Trying to lose a last copy

A model that had written none of the rule for deletion, the pack roots or the successor's proofs attacked them for half an hour, as an operator's accidents would.
It read every call that removes or cuts a file, and ran the `tally` command on real processes. Its verdicts are model-labelled.

## What it found

Each has a test that failed before the fix.

| Find | Cause | Fix |
|---|---|---|
| `release` let go of the only sound copy of an entry, while both other voters raised `disk_damaged` for it. | A voter stopped counting only when whole files were gone. `replace` had its own count, from the voters' status. | A voter with damage that it cannot mend does not say what it holds, and `replace` asks as `release` does. |
| `restore` deleted a log that a snapshot had replaced, after a crash before its files were moved. | It judged the log from its new start, and then removed the whole folder. | It refuses until a start has finished the move. |
| `restore` put a thin backup in the place of a full log, and asked nobody. | Equal roots were taken for equal bytes, once the node's setting said thin. | The folder's own mark decides what the log is. |
| `release` said of an `abandoned-` folder that others hold its indexes, and advised deleting it. | It shared the verdict of a log that was cut off for damage. | It is named as a last copy. |
| `audit` called a backup sound that `restore` refused: in 34 ways of losing or changing one file, among them a lost index, snapshot or manifest. | It read the backup as a node would, and a node does without much. | It also compares the files with the manifest. |
| A voter whose log ended in a pack that was then lost never served again, though its alarm promised that a give-up would do. | Only the join before a snapshot knew of give-ups, and a voter takes the snapshot first. | The late join compares the log that was set aside. |

## What held

- **A soak:** three clusters of five nodes for 200 s each, at 3,000 commands a second. Nodes were killed, left behind and restored (13 times), and wiped whenever `release` allowed (25 times, with 14 refusals).
  24 packs were deleted or changed while a stopped node held them. Each archive was sound at the end.
- **`release` and `restore`** refused a last copy with each top-level file or folder of the data folder missing in turn. `release` also refused a mistyped or empty `--data`, and a changed part on a mock of S3.
- **Successors around a hole,** with one pack or the whole archive lost: with a voter alone, a voter that lags and has pruned or not, a source that only dials out, and a second founding before and after the first had run.
  All twelve kept their balances, and no resend was paid twice. A voter that ends inside the hole was refused, with the advice to leave it out.
- **Stepping back** to the last release with the roots in the folder: it ran, pruned, audited, and checked and restored a backup that had them.
- **1,000 packs,** with two pairs of heads lost, one across pack 256, and then all three voters wiped in turn: the packs on both sides of each gap were served.
- **Audits** of a busy node's folder were sound (17 of 17). Every change to a pack or a seal was found.

## What was left at first

Four doubts remained. Three were losses, and the fourth hid one. Each fix has a test that failed before it.

| Doubt | Verdict |
|---|---|
| Both other voters have damage that neither has found | A loss: `restore` deleted the only sound copy, and `release` and `replace` let it go. Calling the second voter the margin was wrong, since a copied folder shares its damage. Now the voters read the range, past the cache, for half of their time. That can take hours, as reading the archive already does. Trusting a recent scrub was rejected: at 8 MB/s it never covers a busy log. A voter of the last release cannot be asked, and its word still counts. |
| The other voters lack the pack roots | A loss, with two heads gone. Each now checks its files against its own trees, copies what it can, and names its holes. The disk is kept if it knows more. |
| A folder archive lies on the disk that is to go | A loss. It is now refused if it is on the data folder's file system. That alone would refuse every cluster on one machine, so where another voter's data is there too, only an archive within the data folder is. A file system's own id was no use, since clones of an image share it. |
| A learner on an abandoned history writes a pack | No rule prevents that: until the successor has written something there, the learner sees only an outage, in which its copy may be the last. Parts are named by their bytes, and an intact head is never replaced. But **it replaced the successor's seal** of an inherited pack, which it took for damage. An intact seal of an unknown cluster is now a conflict. |

## What is left

- It never ran on more than one group of 16.7 million entries, or on a real S3 server.
- A thin learner that is killed just after it rejoins past a given-up pack may have deleted the log that the late join needs. Its alarm names the remedy. This was read, and not run.

## The fault tests that changed

| Test | Verdict |
|---|---|
| Two lost packs in a row; a learner that ends in a lost pack; a successor around a hole; two histories | As strict as is possible. The archive alone cannot prove across two lost heads, and offline only certificates can be compared. The second had no case for a voter, which hid a bug above. |
| A copy that is cut at a certificate | As strict. With the demand for an end taken out of the audit, it fails. |
| Audits of backups, stopped nodes and released data, which now want exit code 7 | As strict: the missing end must be the only gap. |
| A successor after a late give-up | As strict: it was deleted, and has since come back in Go with its first timing. |
| Survivors far behind, which now need `fence --prove` | Stricter, since they demand the refusal too. |
| A wiped voter is "not ready", now `release` and `status --wait` refuse | As strict where a last copy exists, and each such test now makes one. |
| A wiped voter waits while the voters miss a range that none of them holds | It had no replacement. `status --wait` now passes there, and no voter's disk matters to that range. A new test demands that the learner which holds it is refused. |
| A give-up keeps a dead voter's disk though two voters hold the whole log | Rightly deleted: those two have the range. |
| One voter's copy allows a restore | Stricter: it is now refused. |
| The store's tests of retention, moved | They were looser: no proofs of results or of consistency, and none at earlier sizes. All are back. |
| Crashes at every step of a prune, and a prune on a full disk | As strict, but neither ran as a voter, so the roots were never written. Both now do, and pass. |
| Part of a lost pack; S3 mocks with `ETag` and `IsTruncated` | Accepted from the new tests and the stated reasons, without reading the old ones. |
