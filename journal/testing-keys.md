# Testing the list of keys

A model that had not written [the list](listed-keys.md) tested it for about half an hour, and the verdicts are model-labelled. It ran the command against clusters of real
processes on one busy host, and read the code to choose the cases. No cluster had more than three learners, so nothing here is about size or speed.

## What held

| tried | outcome |
|---|---|
| 14 commands as each of eight users: clients, a viewer, a reader, a monitor and an admin | Each was allowed or refused as the table of roles says. |
| Two batches of 20,000 lines and 60 references, each sent under two of an owner's names at once, during a rotation | The payee's balance was that of one payment of each. |
| Renewals under 100 to 200 commands a second, by the new client and that of 9981875a | 29,000 of 29,000 got receipts. The copied credential below is apart from these. |
| A user's renewal killed at seven moments; every process killed four times, 0.8 to 2 s after all were told to renew | Nobody was locked out. These were kills, and lost no unsynced writes. |
| After a rotation: a wiped voter, a voter and a learner restored from earlier backups, a swap, and a successor | All came back, as did a learner that had been away. |
| A voter and its notary away through the others' renewals, and then needed for a quorum | The log went on within 3 s. |
| Keys issued while the log was stopped; every admin's key lost; a seated voter revoked and issued again with no quorum | Each worked by the docs. |
| The upgrade from 9981875a, with keys that were idle, enrolled, renewed, revoked, reissued or from another copy of the folder, and unused tokens | The kept keys worked, and the dropped one did not. |
| A payee's receipt; a revoked holder's open stream | The payee verified it and a third client was refused. The stream showed no later payment. |

## What failed

| symptom | cause | now |
|---|---|---|
| Copying the voters' first `credential.pem` files back after a renewal stopped the log, and destroyed the only valid keys. | That was harmless while renewals kept the key. Deployment tools do it. | A running holder keeps its renewal, and writes it again. It goes by the serial number, the issuing CA and the end, so it needs no log. |
| Of two copies of a credential, the second to renew cut off the first, which then got no receipt for 9,286 of 14,000 commands. | A renewal dropped every other that its key had asked for, even one in use. A request that arrived late could do the same to a single holder. | Up to four stay listed. The first to be used ends the others. |
| A key that was renewed before its first use was later listed as the renewal, and ended the true one. | The two certificates had the same tenure. | A renewal's tenure differs in its lowest bit. |
| An admin without the root key could invite `bank` after `bank+pay` had opened accounts. | An unused invitation of `bank` counted as guarding the name, yet any admin may make one anew. | The name is marked as used unless it has a holder. |
| After the upgrade, the old command's `renew` exited 0 with a key that is never valid. | It could still open the operator's folder. | `authority.json` has version 2 once the cluster lists keys. |
| Readers refused a branch that a viewer ran. | They asked for the client role. | Either of an owner's roles will do. |
| `return --submitter bank+pay` and `find hold --placer bank+pay` said that there was no such payment or hold. | Histories show the credential's name, and these compared it with the owner's. | They take its owner, as do `post`, `void` and `--receipt`. |

A count of renewals in each certificate would also order two renewals that the log was never told of. It was not built: an old copy of the folder
would then make keys that are refused, and that copy may be all that an operator has when a voter's certificate has expired.

## What is left

- A key that was renewed before the upgrade is on the first list beside its renewal, and renewed itself through a rotation. Ending it unasked would lock out a host that still uses it, so the list marks it for the operator.
- A replaced key fails with exit code 3, as if no node could be reached, since a handshake carries no reason.
- A name whose only key was revoked by its serial number shows as revoked, but must be revoked by name before it can be invited again. The refusal says so.
