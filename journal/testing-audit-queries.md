# Testing postings, lists of accounts and the export

A model did this testing in about half an hour, on three busy cores, so the findings are model-labelled. Nodes, branches and PostgreSQL were real processes.

## What was tried

| trial | held against | result |
|---|---|---|
| Every kind of command, with refusals, a batch, odd memos, and account numbers and amounts up to their limits | The auditor's export, an owner's that followed, an owner's that began late, proved accounts, statements and `tail --json` | They agree. |
| An owner's export, killed three times while its accounts were being opened | The auditor's | They agree. This is now a test. |
| The same data, once every node had pruned it to the archive, and again in a successor | As in the first row | They agree. Schemas with entries that the successor lost are refused. |
| Holds, posts, voids, an expiry and legs by 9981875a, then a rolling upgrade | Balances and a statement | They agree. An owner's export waits for `upgrade finish`, which the docs did not say. |
| An auditor's and an owner's export, following 8,000 transfers a second for 20 s | Each other, and the accounts | Both were one second behind, and whole 0.5 s after the load. |
| Three exports started together on a new schema | The count of entries | Each row is there once. |
| A branch killed six times, with three to eight of its changed pages put back as they were | A learner's histories | No wrong answer. It set its file aside twice, and was whole within 4 s. |
| Ten odd URLs, five odd schemas, a database in LATIN1, and odd ends | | No message shows a password. One find, below. |
| `ListAccounts` with a client's credential: by numbers, for another owner, and at a state that an auditor had kept | | Denied, or only its own. |
| 3,900 references, most of them in runs on disk, sent twice, with a voter paused as the first runs were made and later killed | The export | Each is booked once, and none is `too_old`. A learner finds them with two voters, and says "unavailable" with one. With a voter down, a release keeps the runs. |
| The tests of the export, the branch and the lists, six to eleven times each on one core beside a busy loop | | None failed. |

## What was found

No row or line was wrong, missing or doubled. All of these are mended:

- An owner's export of many accounts read one movement a call, and a list failed once the log had grown by 500,000 entries. [The design](audit-queries.md) has both.
- With a `lock_timeout`, an export ended for good when somebody made an index on its tables.
- `--schema '$user'` wrote to the schema of the user's name, and reported the other.
- An export that was trying again repeated its position every time.

## Not tried

Following at 40,000 commands a second, a real power cut under a branch, and copies of kept states near their limit of 1 GiB.
