# Clients and connectors under faults and on slow lines

A model tested the four clients, the JSON API, the paying and reading commands, branches, statements and the PostgreSQL export at 02f908de. It used the unchanged programs as separate processes, on three shared cores. The verdicts are model-labelled, and the times are rough.

No test lost a confirmed payment, booked one twice or gave a wrong balance. There are seven finds. One leaves payments out of a statement, two give an untrue exit code, and four fail, hang or are slow on a healthy cluster.

## Load under faults

Three runs of about three minutes had three voters with notaries, a full and a thin learner, an archive, a branch and two exports. Two of the runs had enough load for all five nodes to prune.
Java, Python, Node, the command and the JSON API sent transfers, legs, holds and approvals, and resent after each unknown outcome.

| Fault | Times |
|---|---|
| One node killed, paused, or its port cut off | 9, 8 and 12 |
| Two voters killed, or all five nodes | 5 and 11 |
| A voter wiped, or a learner | 9 and 16 |
| The branch killed, and about half the time wiped | 15 |
| An export killed, and the database's sessions ended | 8 |

A checker worked out every balance from the booked commands of the log, which had 192,017 entries in all. It took the ledger's result of each command as given.

| Checked | Count | Result |
|---|---|---|
| Payments sent | 21,660 | Each receipt had its true index, no refused payment was booked, and none was booked twice. |
| Movements, in each of four followers and two exports | 15,033 | None was missing, repeated or changed. `--check` passed for both exports. |
| Balances, from nodes and the branch | 857 | Each was true at its index, and each behind a barrier saw every earlier receipt. |
| Histories in Java, Python and Node | 97 | All were whole. |
| CSV statements between two times | 110 | All were whole. |
| Exit codes of reads | all | Each was 0 or 3. |

An earlier run of 27 faults is not counted. Its checker read the log without memos, and so could not match 220 payments. It showed nothing else.

## Finds

Each has a script that passes with its trigger left out. No fix was tried.

| Find | What a user sees | Needs | Shown |
|---|---|---|---|
| t-clients-1 | A camt.053 with no `--until` lacks payments of the last 100 ms of the period that it states. A statement that starts after that period skips them. | No fault | 3 runs of 3 |
| t-clients-4 | On a line of 3 Mbit/s, a Java, Python or Node follower with 1,500 movements to catch up on never gets one. | No fault | 9 tries of 9 |
| t-clients-6 | A post that has paid exits 4 when it is run again under its `--id`. | Pruning, and the archive away | 3 runs of 3 |
| t-clients-3 | `tally approvals` exits 3 when 200 commands wait and the round trip is 60 ms. | No fault | 6 calls of 6 |
| t-clients-2 | `tally open --decimals` sets the places for good, and then exits 2 or says that nothing was sent. | A slip | 3 runs of 3 |
| t-clients-5 | An owner's export up to the size of an idle log never ends. | No fault | 4 runs of 8 |
| t-clients-7 | A Java, Python or Node follower of 2,000 accounts takes 155 to 174 s to its first posting at 60 ms. Go takes 2 s. | No fault | Once in each language |

## What else held

- `tally verify` was given 1,088 edits of a receipt and a JSON statement. It accepted seven deletions: four of an empty or zero field, and three of a state's layout. Its output was the same for all seven.
- The JSON API refused all 21 requests with amounts such as `1.000`, `"1,000"` and `"1 000"`, under three spellings of the content type.
- At 2 Mbit/s and a round trip of 200 ms, a transfer, a return, a statement, a list of accounts and both kinds of export worked. So did 800 payments at once, and a memo of 1 MB, in each of Java, Python and Node.
- A branch copied 2,000 movements with memos of 1 KB over a line of 0.5 Mbit/s, in 108 s.

## Leads

These were seen once:

- A schema that was exported first with `--no-memos` and then without fails `--check` both with and without that flag. The export accepts the change silently.
- `tally history --limit 1000` exits 3 after 10 s at 2 Mbit/s.
- A statement whose `--since` time is after its `--until` time exits 0, if no entry lies between them.
- `tally prove result` for the last entry of an idle log was still waiting after 12 s.
- `tally export postgres --until now` for an owner with no account keeps trying, and does not say that there is nothing to export.

These are reasoned from the code:

- `tally approve --id` drops the errors of its look-up, as `tally post` does in t-clients-6.
- A waiting command whose memo nearly fills 1 MiB cannot be approved with that memo, since the approval is longer.
- `tally export postgres --until 20270105` takes the date for an index, and follows the log until it gets there.
- `--check` does not compare `export_position.log_time`.

Successors, upgrades, replaced voters, wrong clocks and lying nodes were not tried. The Go client ran only inside the command, the branch and the export.
