# Trying to break the surroundings

A model that had not written [that work](surroundings.md) tried it for a quarter of an hour, on real processes with HAProxy 2.6, on three cores of a busy host. The labels are model-labelled. No entry was lost, and no wrong answer was seen.

## A quick restart behind a balancer

Six JSON clients, with a new connection for each call, went through HAProxy, which probed `/readyz` each second. Nodes were restarted in turn.

| Calls | Before | With the warm-up |
|---|---|---|
| Transfers, at voters | In 45 restarts 102 of 4,893 failed: one broke, and the rest got `unavailable`. | In 18 restarts 2 of 2,377 broke, and none was refused. |
| The same, with `--stop-delay 2s` | | In 9 restarts none of 2,454 failed. |
| Reads with no barrier, at learners | In 6 restarts 13 of 843 got `unavailable`. | In 12 restarts 1 of 1,694 broke, and none was refused. |

A restart takes a tenth of a second, so the balancer misses it, and sends calls to a node that is open and has not yet heard its peers.

| Option | Outcome |
|---|---|
| Open the port only when ready | Peers and probes need the port first. Not tried. |
| `Submit` offers a refused command again | No refusal in 27 restarts. But reads still failed, each try counted as a refusal, and `Execute` had to make its command anew under newer rules. |
| **Users' single calls over HTTP wait until the node is ready, for 3 s at most** | One rule for commands and reads. The Go client's calls go over frames, so it still moves on at once. |

The calls that broke, about one in ten to forty stops, ended in the TLS handshake. Closing a port resets the connections in the kernel's queue.
A stopping node now has its socket drop new SYNs, accepts what is queued, and closes after 5 ms or more. With four callers dialling in a loop, 200 plain closes broke 316 of 4,554 connections, and 200 gentle ones broke none of 6,209.
A caller whose SYN comes in those milliseconds waits a second for its next try. A handshake over a round trip of more than 5 ms can still break, which only `stop_delay` avoids. The run behind a balancer was not repeated.

## Other faults, now mended

- `/readyz?max-staleness=1s`, spelt as the flag is, answered 200 at a cut-off learner. So did any query that could not be parsed.
- A node whose `NOTIFY_SOCKET` was full never ended after SIGTERM.
- `s3://BUCKET/PREFIX&encryption=AES256` named a new prefix, and asked for no encryption. Of two values of one option, the first won in silence.
- During `stop_delay` the log did not show that the signal had come.
- `tally release` printed `\n` between two voters' reasons.

## What held

| Tried | Seen |
|---|---|
| Two voters on bare mount points, with and without a reboot | The log went on once the volumes were back. |
| A paused loopback cluster whose clocks jump by 5 minutes, 8 hours and 40 days | The first transfer succeeded each time. |
| A voter started 400 days out, either way; one an hour out; a client 400 days out | The first did not run, and the others saved. The other two were told that their clock is at fault, or what it says. |
| A cut-off learner behind round robin; and behind `balance first` with `max_staleness=5s` | Tails moved on in 14 s, and new reads worked. |
| Ten restarts under HTTP/1.1 keep-alive | No connection broke in 1,430 calls. |
| A stop under gRPC's `Tail`, `SubmitStream` and `Watch` | Each ended with status 14. |
| Bad values of `--probes`, `--stop-delay`, `--also-named` and `--max-staleness` | Errors that name the value. |
| systemd's messages from a voter, a learner and a notary | `READY=1`, the watchdog, and from the learner `STOPPING=1`. No real systemd ran. |
| Three voters with `encryption=aws:kms`, on the S3 mock behind a demand for that header | Every write had it, and the audit was sound. |
| `tally release`, with a run damaged or deleted at both other voters | It kept the disk until they had mended theirs. |
| `tally profile`: every kind, 45 s, two at once, interrupted, at a node that stops, as a monitor | A profile or an error, and no partial file. |
| Notaries 160 ms away | `commands_slow` named `notary` at two voters and `agreement` at the third. |

## Left as it is

- `commands_slow` advises more processors first whenever their wait is over 10 ms, even if that explains little. `voter_slow_disk` says that the other two carry the cluster even when all three are slow.
- A stage's p99 can exceed the command's, as with 335 ms of 293.
- With slow notaries, data on a shared disk, and two more clusters on the same cores, commands once took 9 s. Alone and in memory they took 0.3 s. The cause was not found.
- A profile under way holds up its node's stop for the whole 3 s.
