# Enrolment, and trust that only moves forwards

Rotating the CA of 400 learners took 1,200 file copies, and the operator held every private key. An older `ca.pem` undid a revocation in
silence, and with an older `authority.json`, `revoke` exited 0 and revoked nothing.

## Forwards

Ordering whole files by a counter fails with two operators' copies, each of which has a revocation that the other lacks. Trust is merged instead:
revocations add up, and CAs are ordered by their numbers. An authority from a backup also lacks later renewals, so revoking by serial numbers misses them.
A name is therefore revoked as a whole, up to a time, under a serial number derived from it. That fits an ordinary revocation list, which the last release
reads unharmed, and it is what lets `ca.pem` revoke a holder that the operator's folder has never seen.

Java refuses a PEM file that holds a revocation list, and the last release reads revocations from nowhere else. No one file suits both, so `ca-certs.pem` is a second.

## Who issues

| option | why not |
|---|---|
| An intermediate CA | The released roots forbid one. |
| One issuing key, from the log's secret | Every branch office would hold it. |
| A separate online service | One more thing to keep up, while the voters already agree on facts. |
| **A key on each voter, in a list that the root signs; a certificate counts only if the log lists it** | chosen |

## A renewal keeps its key

With a new key at each renewal, every node that lags by a second would refuse the renewed holder. Keeping the key, serial number and start
makes the listing constant. It also lets a branch that was away for a whole rotation prove who it is, with a certificate that nobody trusts any more.
The price is that a stolen key stays good until it is revoked.

The token is a signing key and not a password, so the newcomer need not know whom it is talking to, and a false voter learns nothing.

## Wrong guesses

- I first had only voters prove their own rows, for the sake of a wiped voter. The test of a voter that joins by token then failed: the new node,
  still copying the log, refused the enrolled admin who came to seat it. On a long log that would last hours. Now any node that misses a row asks for its proof.
- `renew --all` would have revived a name that was revoked through the log alone. The folder now takes over the log's revocations first.
- A voter may issue only once its CA is in an agreed state hash. Before that, a client that meets the certificate has no proof to fetch.
- The kept revocations first stopped a node when their file was damaged, which broke the healing of damaged disks. The file is now set aside.
  If `ca.pem` went back at the same time, a revocation that was never logged is lost.
- `tally health --config` uses the node's credential, perhaps as root. Had it renewed, the node could not have read its own file. Tools only borrow a node's folder.

- Status grouped the nodes by a digest of their trust. That did not say which group was behind, named ten at most, and left out every node that did not answer,
  which is the one that matters. It now compares each with the voter that knows most, and judges a silent one by the index that it last reported.
- A revoked learner kept its row in the roster, and raised "Start it" for a week. Deleting the row with the revocation was not enough: the learner saw its
  row go, and asked for a new one in the quarter of a second before its connections closed. A removed name's requests now count only after five seconds.
- The only admin could revoke itself. Allowing that only beside another admin failed its test once in a few runs, since the revocation closed the connection before
  the answer, and the command reported a failure. No admin revokes itself now.
- The test's check of a revocation used the revoked node's own folder, and passed on the message "is revoked", which needs no node to be asked. It uses curl now.

## At size

`TestEnrolmentWorksAsWritten` follows the manual in a folder of its own, with stand-ins for SSH and systemd that refuse to copy anything but the program and its unit.
With `-branches 400 -program` and the binary of a release archive, it passed in its one run on a quiet 32-core VM, with data in memory and 200 commands a second.

| step | time |
|---|---|
| inviting, joining and starting 400 learners one after another, until all were ready | 90 s |
| both steps of the rotation, with every node's renewal | 3 s |
| from the start of `revoke` until a node ended the revoked learner's open tail: the first, the median and the last of 402 | 56, 278 and 430 ms |
| until `tally status --wait` had seen every node with the revocation | 1.4 s |

No command failed, and every node then refused a new handshake. The 403 nodes kept the machine more than busy, so the load's p99 was 26 ms in the median second and 370 in the worst.
It has not been run across separate machines. That status names a node which lacks a revocation was shown with three learners, and with one that can only dial out.

Two earlier tries had run out of time on a busy VM, and I expected to find enrolment slow. It is not: an invitation and a join take 80 ms together.
Hundreds of learners on one machine need `GOMAXPROCS=1`: with 32 threads each they took about 8% of a core apiece.
