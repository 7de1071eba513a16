# Testing the clients for Java, Python and Node

A model that had not written them spent about 90 minutes on the clients and their lane of CI. The findings are model-labelled.

## Under faults

Each package was built and installed outside the checkout. Eight payers, a reader and a follower in each language then used one `tally dev` cluster for about 80 seconds, with a timeout of 1.5 s for a payment.
The leader was killed three times and paused three times. Learners were paused twice, two voters once, all three voters were killed once, and one was swapped. Each client was closed and replaced every few seconds while it paid.
Accounts lay near 2⁵³, 2⁶³ and 2⁶⁴, and amounts went up to 2⁶³ − 1. References had quotes, emoji, line separators and byte order marks. Two in five failed calls were not sent again, to see whether they were booked anyway.

| | Booked | Refused | Unknown | Not sent | Duplicate | Balances |
|---|---|---|---|---|---|---|
| Java | 4,066 | 228 | 39 | 33 | 4 | 235 |
| Node | 3,910 | 251 | 52 | 24 | 14 | 239 |
| Python | 3,989 | 249 | 38 | 16 | 6 | 240 |

The answers were compared with `tally follow`. Nothing was booked twice, and nothing that was refused or not sent was booked. Each receipt had the true index, each balance was true and fresh, and no follower missed or repeated a movement.
An earlier run counts for nothing, since its judge read references from the wrong field. Both came before the changes below. Lying nodes were met only in the conformance suite.

## What was wrong

Reading the ports beside `verify` showed no missing check of a node's answer. All of Python's was read, and most of the other two. Unlike Go, they do not check the signatures of a successor's base in `genesis.json`, which a client trusts anyway.

| Fault | Remedy |
|---|---|
| A resend after an unknown outcome always had a new id, so [its refusal was not final](references.md#a-refused-resend). | The error has the id, and a payment takes one. An id that a voter refuses as expired is not handed back, or the obvious retry loop would never end. Two calls can now wait at one index. |
| A successor's client refused a cursor in entries that the founding had recertified, and told the member to void payments that stand. Go accepts it. | The ports have the rule of `History.SharedWith`. |
| Python and Node accepted a port over 65,535 in `connection.json`. | They refuse the folder at once. |
| `TestAVoterAloneFalsifiesNoPayment` failed for Go in one of three runs. Its lie changed only joint proofs, but a voter gives some receipts, such as a detour's, a proof of their own. | The liar passes no true receipt. A read that met both a true and a false answer is tried again. |

## The lane

- With an empty home folder, but for the settings of npm and Go and Go's caches, it installs all that it uses from npm and conda-forge.
- Debian's part was simulated against the package list of a new machine, and not run on one. Three Java packages here were not in the lane's list, and Maven builds without them. The lane would have upgraded the JDK, and no longer does.
- Python's libraries and type stubs had no fixed versions, so a new release could have failed `mypy`.
- The guide's Go program had no `go.sum`, and so needed the checksum database.
- The lane ran beside the largest one. It now runs last and alone, so its `apt-get`, compilers and clusters disturb no other test.

After these changes the lane passed five times of five on three cores, with two or three runs at once, and three of them beside a busy loop. Four of the changed tests passed twelve more times in each language.
