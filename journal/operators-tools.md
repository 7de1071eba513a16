# The operator's tools

These choices were reasoned about and then tested. None had two versions built.

**One folder for each node and user.** A folder holds everything its holder needs, with relative paths, so deploying is one
copy. The rejected layout, shared files plus one key each, takes four copies to the right places. The price is many copies
of `ca.pem`, which every credentials command rewrites.

**Status is gathered by the command, not by a node.** A node that gathered it would be useless in just the cases that matter:
that node down, or the quorum lost. Learners report up the relay graph, so the voters' answers name them all, and the command
then asks each for its alarms. Six nodes under 40,000 commands/s took 33 ms. By design a silent address would cost every
survey its 3 s limit, also for voters replaced long ago, so one that a voting voter does not hear now gets 0.5 s.

**`tally replace` keeps no state.** Each step looks at the cluster again, so running it again is the only recovery needed. It
ends only when the newcomer votes and both staying voters hold the change, which is when the old disk may go.

**`tally restore` asks the other voters before it deletes a voter's log.** If another voter has lost its disk, this one may hold the only
copy of a command. Moving the log aside would need twice the disk, and an operator who knows to put it back. The readiness probe takes the
node's own credential, so the check needs no admin's on the host. It comes after the backup's check, which can take hours.

**Probes use TLS like everything else.** A plain health port would be the one link without it. `tally health --config` runs on
the node's host with the node's own credential. A `monitor` role was added, so that Prometheus need not be able to read the log.

**Test clusters start the test binary again as `tally`.** Building the command in each package would cost a link, and Go's test
cache would not see changes to it. This way nodes also get the race detector whenever the test has it.

## What the tests found

- After a failed sync, a voter restarted as proven. The node's own watch on the store had ended the voter's context first, and
  the voter erased its mark only when it noticed the failure itself. It now erases it in both cases.
- `tally vouch` left the cluster stalled, in 4 of 4 runs under the race detector, after passing once without it. Answers that
  the voter had given while unproven were never asked for again.
- A connection saved with `tally use` took precedence over a `tally dev` in the current folder, so the README's first transfer
  could have gone to a real cluster. Commands now refuse to guess.

## A new user's trial

| start | result |
|---|---|
| `git clone` of a local URL; modules downloaded, build cache empty, 2 cores of a busy VM | first verified transfer after 63 s, nearly all of it compiling |
| Release archive, as an unprivileged user with an empty environment | every README command, three separate voters included, in under 4 s |
| The static binary alone in an empty root, as user 7400 with `/dev/shm/tally` mounted in | votes, passes its health check, and keeps its generation over a SIGKILL |

No container engine or running systemd was at hand. The image was not built, the units were only checked with
`systemd-analyze verify`, and the dashboard's queries ran in Prometheus but not in Grafana.
