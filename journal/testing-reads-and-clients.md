# Testing the turns of reads, and the members' clients

A model that had not written these fixes tested 862404b5, with unchanged programs as separate processes. Its verdicts are model-labelled.
The host was very busy, so the times here show only that nothing hung. Each case ran once, unless it says otherwise.

## The find

**A running Java, Python or Node client stops paying 15 to 30 s after the CAs change,** until somebody runs `tally credentials refresh` on its folder. No payment is lost or doubled.

- The triggers are `rotate-ca begin`, and another `delegate` while the nodes have keys from an issuing CA. The manual prescribes that `delegate` after a voter is wiped, and asked for no refresh after it.
- It came with [learning keys](members-learn-keys.md). The client learns that a node's key was replaced and hangs up, but does not learn the CA of the new key. The Java client of 02f908de kept its open connections, and went on paying after both triggers.
- It showed in Java with the rotation, and in Python and Node with `delegate`. It did not show with a prompt refresh, or without the `delegate`.
- Hanging up is right, since the old key may be stolen. The cure is to learn the CAs from the log, as the Go client does. [That is now done](bugs/members-learned-no-ca.md).

A branch's unproved word also had no row or drill. It is now `branchs-word`: the false balance is still shown, marked as not proved.

## Overload

The scripts of five earlier bugs are all right: `limits-1`, `limits-2`, `learners-1`, `record-2` and `relapse-1`.

No honest caller was refused or starved at voters with two processors each:

| Load | What went on beside it |
|---|---|
| 100 or 2,000 readers of old entries under another name. 100 of those, or 200 readers of balances, under the admin's own name. 60 followers and 12 tails under that name. | No read failed, and none of the admin's 300 payments a second. About 100 rounds of `/readyz`, `/metrics`, `tally status` and `tally balance` all succeeded, the slowest call in 0.26 s. |
| One name with 400 followers pays a file of 10,000 lines to their accounts. It then asks for 2,000 balances behind barriers at once, and for 300 histories. | Every follower got each movement once, and no call failed. The same held at 02f908de. In four runs the balances took 1.7 to 2.1 s, and at 02f908de 0.8 to 1.9 s. |
| A voter and a learner on disks of 1.5 GB return 250,000 entries behind, with a million accounts. Another voter is killed while they catch up. | Both caught up in two runs. With entries of 3.5 KB the log stood for 3 s, and the learner paused for 2 s. |

## Clients

All three clients paid, read behind barriers and followed an account through two sequences. Their folder was refreshed at once in each rotation.

| Nodes | Events | Outcome |
|---|---|---|
| This build | A renewal of every node, a voter's packets dropped, a wiped voter, the beginning of a rotation, and another voter's packets dropped. | 1,608 payments, with no failed call. The payee's balance and each follower's count were exact. |
| 02f908de | A voter replaced and revoked, the beginning of a rotation, a rolling upgrade with its switch, and then a successor. | 977 payments, and an exact balance. The running clients had no failed call until they were stopped for the successor. New clients paid and read there, until a `delegate` cost them their learner, which is the find. |

- **Numbers.** Of 15 odd values in Python and 17 in Node, each in several calls, only `"012"` was booked, as 12, and in Node a `Uint8Array` whose base64 is all digits.
- **References and memos.** The scripts of the resent post and of the thin learner's memo are right.
- **Branches.** Six reads from a listed branch named it, and none was called proved. A statement as JSON went to a voter. With the voters paused for 6 s, the branch gave no balance for a limit of 3 s, and gave one for 60 s.
- **The export.** Of 13 connection settings, four were accepted, and the others ended with an error that names the cause. `hostaddr` is refused in a URL, a variable and a service file. `PGCLIENTENCODING=UTF-8` is refused too, though `UTF8` passes.

## The changed tests

- **`describe` and `shown` in `internal/branch`** had demanded that a branch's answer be called proved, which was the bug. They still compare every other field with the voters' answer. `shown` now also fails if any part of a branch's answer is called proved, or any part of a node's is not. That is as strict.
- **The conformance commands that gained references** would otherwise be refused for lacking one. The malformed ones need it too, or they would pass for the wrong reason. The resent post now also goes under a new id, and seven kinds are tried with no reference where one was. That is stricter.

## Leads

- A voter that is behind on a short disk holds its log while a snapshot is folded, and folding is limited to 64 MiB/s. If the quorum needs that voter, a state of gigabytes might stop the log for tens of seconds. It was not tried.
- `rotate-ca finish` refused, rightly, since two users had not renewed. So the clients were not tried past a CA's retirement.
- The branch's age was not tried with voters whose clocks are ahead, nor the clients behind a proxy.
