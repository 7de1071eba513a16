# A test of the operator's tools at 02f908de

A model tested backup, restore, replace, release, the archive, audits, successors and credentials. It used the unchanged programs, with each node as its own process and with its own host name and boot id. Its verdicts are model-labelled.
S3 was a small mock that the test started. A power cut killed every process and changed the boot ids, and dropped no unsynced writes.

## Finds

Each loses saved data while the command exits 0. Each was shown three times or more, and passes with its trigger left out. No fix was tried.

| Find | What happens | What it needs |
|---|---|---|
| t-ops-1 | `release` and `replace` let go of the disk that has the archive's only copy of some pruned entries. They look only at the archive that the node uses now. | The archive lies on a voter's disk. The operator copies it and changes the setting, as the refusal says, and leaves out the second run of `archive move`. |
| t-ops-2 | `successor found` does not read the archive if the fence files say that it had nothing more. It drops the entries that were sealed or put back since. | Two lost voters, survivors that are behind, and an archive that grows after the fencing. |
| t-ops-3 | `successor found` says nothing of archived packs whose seals are missing, though it refuses for a damaged seal. | Two lost voters, survivors that are behind, and missing seals. |

## What held

| Tried | Count and result |
|---|---|
| Backups, restores, wipes, replacements, renewals, successors, moves between buckets and folders, crashes, pauses and power cuts, in random order under load. Commands were killed and run again. The mock failed or cut 3% of its answers, and at times 90%. | 106 steps in three runs, with 12 successors and 9 moves. All 3,404 receipts were in the log, 540,000 references were paid once, and 1,476 resends got their first index. The final audits were sound. A fourth run ended after 17 steps on a mistake in the test. |
| Successors of a voter that held a receipted vote with no certificate, after slips: a start after the fencing, lost keys, index or snapshots, a reset notary, wiped or restored peers, and founding again. | 19 runs kept the receipt. The runs with a rebooted survivor could not be set up. |
| `release --config` and `restore --overwrite` on a learner with the last copy of two packs, in its log or set aside, with one of its files at a time removed, emptied or damaged. | 90 cases. No release passed. No restore deleted the copy, apart from stale bytes before the log's start in the two cases where the test had destroyed the copy itself. |
| Each S3 request of `fence` with `found`, and of `upgrade check`, and the first 70 of `archive move --keep`, refused in turn in three ways. | 432 runs. Each failed or gave the right result, and none called the archive bad. |
| Look-ups, resends, statements and audits around a hole in the archive, through give-ups, a give-up that reached past the log's end, restarts, wipes, restores and successors. | 13 steps in three runs. No answer denied a payment, and none was paid twice. |
| Issuing, inviting, renewing, revoking and rotating, some of them killed, among older copies of the operator's folder, wipes, power cuts and successors. | 45 steps. None of 177 tries with a revoked key was saved, and every current holder could submit. |

## Leads

- **A survivor that stopped before `archive move --keep` knows only the old place.** While that place is not emptied, `found --dry-run` exits 0 and leaves out what the new place has sealed since. This was seen once. The move could leave a note of the new place.
- **The last run of a move out of a bucket does not check that the nodes have left it.** If they were not restarted, they go on pruning into the bucket that the operator then empties. This is reasoned.
- **`tally status --wait` exits 0 beside `archive_incomplete`.** This was seen in t-ops-1.
- **One broken S3 answer fails a whole `archive move`,** if it is a listing or the body of a 404. It can be run again. In `fence` the same fault makes `found` advise on an archive that is "lost for good". Both were seen.
- **`tally audit --runs` deletes runs in that folder** that the log has forgotten or that have another root, so the folder should never be the only copy. This is reasoned.
- **Not tried:** a rolling upgrade from the last release, `resume --without` and `--notary`, `notary replace`, thin learners, a real S3 server, NFS, and power cuts that drop unsynced writes.
