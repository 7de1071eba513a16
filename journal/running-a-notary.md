# Running a notary

[notaries](notaries.md) is about the rules. This is about the process: what it stores, how a voter finds it, and how an operator changes it.
All figures are from a shared host with a load average of 150 to 320 on 32 cores, so they bound nothing from below.

## What one call costs

Every vote waits for a call, so a call may cost one round trip and one sync, and nothing else.

| option | syncs a call | why not |
|---|---|---|
| Write a new file and rename it | 2, with metadata | Twice the cost |
| Append to a log, and compact it | 1, with the file's size | A second mechanism, for a value of about 120 bytes |
| Two slots in one file, written in turn | 1, with no metadata | If the newest slot rots, it looks torn, and the older value comes back under the same id |
| **Two pages, each with eight copies of the value** | 1, with no metadata | Chosen. A disk writes a page either way, so the copies are free |

The third was built first. The rule that a record is never lowered showed its hole: a torn write and a flipped bit cannot be told apart.

`BenchmarkCall` in `internal/notary/remote` gave 81, 83 and 94 µs a call over loopback with TLS and the file in memory, and 3.6, 3.8 and 4.4 ms on the host's busy disk.
So the process is nothing beside the sync, and it was not tuned. It took 33 MB.

A start syncs the file and drops its cached pages before it reads. Otherwise a process that died between its write and its sync would answer from the cache, and a power cut could take that answer back.

## Which notary a voter calls

The address had to change while the voter runs, while the log is stopped, and before any log exists.

| where it is kept | what fails |
|---|---|
| `node.json` alone | A replacement takes an edit and a restart on the voter's host. And the previous release refuses the field, so a node could not step back |
| The membership | It changes what certificates and handovers sign, and cannot change while two notaries are lost |
| A fact alone | There is none at a first start, and none can be logged while two notaries are lost |
| The data folder alone | A wiped voter comes back with no notary, and nobody is told |
| **The setting, then a numbered appointment in the data folder and the log** | Chosen. The newer copy wins, and an edit of the setting counts as newer |

None of this bears on safety, since a key is bound to its notary's id and not to an address.

**A wrong guess.** A wiped voter was meant to find the newest appointment by copying the log. But a voter asks its notary before its core starts, so it waited for ever on the dead one in its settings.
`TestAVoterWhoseNotaryIsDeadStopsVotingUntilItHasAnother` showed that. Letting it copy the log first would have blurred what its disk held at its start, on which the roll call rests. So it asks its peers for that one fact.

A notary serves whichever voter calls, each for its own records. One that is tied to a voter's name would need a new host, or new settings, at every swap in its region.
The price is that two voters could share one, so the commands refuse that, and status raises `notary_shared`.

## An empty folder

The first plan was to make a new id on an empty folder, as a wiped voter heals by itself. But three notaries that start before their volumes are mounted would then cost three keys, and turn a power cut into an operator's job.
So a notary refuses to start, and `tally notary reset` is explicit.

The lab showed how narrow the window is that remains. It wiped a voter 55 ms after a reset notary had come back, before that notary's voter had its new key. The log then rightly waited for an operator. The lab now waits for the new key.

## Credentials

A notary has no log, but must know revocations, and whether the log lists a voter's online certificate. It asks the voters for proofs once a second, as a user does every 30 s.
After a power cut that makes a circle: the voter needs its notary, and the notary a proof from a voter. It closes, since a voter proves facts before it votes (`TestNotariesFollowARotationOfTheCAAndStillEndAPowerCut`).

## A test that failed now and then

`TestAPowerCutWaitsForTheOperatorAndLosesNothing` gave `tally resume` 3 s, and demanded the refusal that it reports when that time ends. On a starved host no roll call finishes in 3 s, and the command rightly exits with "no answer".
The first guess was another: that the learner's first barrier had taken over 5 s, so that it served and was no witness yet. Starting it 6 s before the voters did not show that in three runs.
The test now runs that command, with the same 3 s, until it has the refusal, and fails if it ever succeeds.

## Fifty power cuts

`blackouts.json` was run twice on that host, once on its disk and once in memory on three cores. Neither run finished in its 7 or 8 minutes. Syncs and calls took 100 to 600 ms, voters
were often restarted just before the next cut, and afterwards the log took a backlog of about 500,000 commands at a few hundred a second. Whether that was starvation alone is not known.

A lighter copy, with 200 commands/s, one learner and a cut every 8 s, saved all 80,818 commands through 50 cuts with no operator, and every check held.
Its median gap between receipts was 4.3 s, downtime included. The longest was 38 s: the starved lab restarted the voters seconds late, so that several cuts came within the voters' wait for witnesses.
