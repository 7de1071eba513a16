# Balancers, supervisors and accidents of hosts

Public reports about other systems were replayed on 9981875a with HAProxy and SeaweedFS. These failed there. Each figure is from one run on a busy host.

| Case | Before | Now |
|---|---|---|
| The learner behind HAProxy is cut off | Tails ended after a minute, and half of all new reads failed. | Both tails moved within 14 s, and no read failed. |
| Learners are restarted under six JSON clients | Each restart broke two or three calls. | None of 445 calls failed in six restarts. |
| Voters are, behind a check of the port alone | Calls broke. | None broke in 18 restarts. 25 of 820, and 1 of 569, got `unavailable`. In the run that told them apart, that came from a voter that had just started. |
| Two voters start on the wrong volume | They then refused their own. | The log goes on. |

## A stop

`http.Server.Shutdown` alone is not enough. It closes an idle HTTP/1.1 connection whose next request is on its way, and drops a request that it reads after the shutdown began.
So the node first closes its port and marks each answer as the connection's last, and waits until no connection is new or has just been used. Streams end first, or they would take the whole time.
A voter drains before it leaves, since the calls in hand need its lane.

Waiting by default for a balancer to notice would slow every stop, also where there is none. So that is a setting.

## One address, several nodes

| Option | Why it lost |
|---|---|
| A stale learner is not ready by default | When the voters stop, every learner would leave the balancer, and old reads with them. |
| The learner closes its connections when it is cut off | It cannot tell that from the voters' stop either, and all readers would shake hands in a loop. |
| **The reader dials again, up to four times, until a name answers that has not failed of late** | An address that hides nothing costs four handshakes in 15 s, while reads fail. |

A stream only dials afresh, since HTTP/2's pool does not say who answers. It may meet the same node again, and each such try costs 3 s.

## Probes and systemd

A caller with no certificate on the main port is a joiner, and orchestrators' gRPC probes speak no TLS. So probes have a port of their own, which gives no reasons.
A node is `READY=1` once it is open. If that took a quorum, the runbook's first `systemctl enable --now` would never return. No real systemd has run a node: a test plays its socket, and `systemd-analyze` checks the units.

## Encryption headers

Trying `AES256` after a refused write would need no option. But the refusal may be for a missing right to the bucket's KMS key, and the retry would then quietly store the log under another key than its owner chose.

## A clock that is far out

By a clock that is a year ahead, every certificate has expired, so the node can tell nobody. Go's TLS sends the same alert for every refusal. Letting such callers past the handshake, to tell them why, would weaken the one gate.
So `tally status` reasons from outside: a node that refuses what the others accept has a wrong clock, or old trust.
