# An audit needs an end from outside the copy

## The problem

A log that is cut at a certificate is a true log. `tally audit` called such a copy sound and exited 0, with a line saying that it could not tell. Scripts read only the exit code.

## Options

| Option | Verdict |
|---|---|
| Keep exit 0, and warn | That was the fault. |
| Compare the copy's last log time with the clock | It guesses how old a copy may be, and passes a cut of the last minute. |
| Always demand `--against` | Safe, but a receipt for an archive must lie before its last seal, which nobody knows beforehand. |
| **Ask the cluster, or take `--against`, or exit 7** | Chosen. |

## Details

- A copy that ends before the cluster's end is incomplete, and not bad: a stopped node or a replica of a bucket only lags. One that ends before the auditor's own file is bad, as before.
- The archive's end is a size from the voters' status, with the root proved behind a barrier. The first idea was the newest seal that a voter sees, but that reads the very archive under audit. The voters' logged finding outlasts both a loss and a restart.
- A running node writes a block up to some milliseconds after a client has its certificate. So the audit waits for a folder to reach the barrier, until it has stood still for 3 s.
- `tally upgrade check` asks whether this build replays a log, and any copy will do for that. It needs no end.

Six audits in the project's own tests were of backups or stopped nodes, and now exit 7. Users' offline scripts will too, which the changelog says.
