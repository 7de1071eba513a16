# Two trials as a newcomer

A model that had seen nothing of Tally tried the docs once, first as an operator and then as a developer. The findings are model-labelled, and no person took part.

## Understanding and running it

After the README and the concepts, it gave these meanings, which the other pages bore out:

- A **notary** remembers, on another host, how far its voter has voted, so that a restored disk cannot vote as if nothing had happened.
- A **certificate** is two voters' signatures on the log's end. With a Merkle proof, it shows that an entry is saved, though not that money moved.
- A **branch** is an office's verified copy of one owner's accounts, which shows it nobody else's.

It then followed the runbooks, with six folders and six loopback addresses, and ran the commands directly in place of SSH and systemd.
It made a payment, verified the receipt, and replaced a voter. Every command worked at the first try, and receipts from before and after the swap verified.

| Where it stumbled | Why | Now |
|---|---|---|
| "A bill is paid once if it keeps one reference", "an office should run a branch" | The README had explained neither references nor owners. | reworded |
| "certificate" | The concepts used the word for two things, and did not say so. | told apart |
| "the leader only orders them" | No leader had been introduced. | introduced |
| "which messages call *rules*", "Data of still older releases opens" | It could not tell which messages, or older than what. | reworded |
| "It misses 50 ms through those failures, on a busy host and on the separate VMs" | It could not tell whether that is one case or three. | left |
| "Three hosts from nothing" | It takes six hosts, and ends before any payment. | says six, and links to a payment |
| `b2` in "seat b" | Only the tour said that a seat keeps its first voter's name. | in the concepts and the runbook |

It met one fault in the product, in both of two runs. Just after `tally credentials revoke`, notaries raise `credential_unusable`, and advise copying files.
The alarm was false, and cleared by itself after a second. It has since been [fixed](bugs/newcomer-2.md).

## Finding the place for a change

It answered from the architecture page alone, and then looked in the code. It made none of the changes.

| Change | Its answer | The code |
|---|---|---|
| A field of a ledger command | `ledger/command.go`, then the listed packages | Right, but `encode.go`, `decode.go` and `check.go` were not named. |
| When a follower takes over | `consensus/policy` | Right, but only by way of the glossary's "hedge". The inputs are gathered in `consensus`. |
| An alarm for a full archive | `retention`, or `node/watch.go` | The first: `retention/alarms.go`. |
| How a learner picks its relay | `feed/route` or `feed/roster` | Both: the roster assigns a relay, and `route` replaces it. |
| Refusing a revoked user earlier | `credentials/pki`, `net/transport` or `api/gate` | The first two, and `credentials/enrolment`, which it missed. |

Two answers named the right package outright, and three listed several. The page's table now has a row for each of the five.
