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

## A second newcomer, at b9b2d736

Another model that had seen nothing of Tally repeated both trials. These findings are model-labelled too.

From the README and the concepts alone, it wrote:

- A **notary** is a record on another host of how far one voter has voted. It exposes a restored disk, and after a power cut it vouches for a true disk.
- A **certificate** is two voters' signatures on the log as it stands. With a Merkle proof it makes a receipt, which shows that a command is saved, and not that it was booked.
- A **branch** is a verified copy of one owner's accounts, for an office that may not see what a learner holds.

It then followed the runbooks, with seven network namespaces on a bridge, each with its own address and host name. It copied folders and started processes in place of SSH and systemd, and the nodes shared one `/dev/shm`.
It founded the cluster, paid, replaced voter b, released and revoked it, and paid again. Every command worked at the first try, no alarm stood afterwards, and the receipts of both epochs verified.

| Where it stumbled | Why | Now |
|---|---|---|
| "Each voter needs a notary" | The README did not say what a notary does. | says so |
| "stops the log until that returns, or until `tally resume`" | Until what returns? The command had not been introduced. | reworded |
| "two voters sign its new end" | The last entry, or the whole log? | names the size and root hash |
| "confirmed" and "proved" | Both are two voters' signatures on a result, so why are there two? | says that only the state hash is stored |
| "A voter without its marker is unproven" | Nothing said what the marker holds, or what an unproven voter may not do. | says both |
| "the name up to any `+`" | No name with a `+` had appeared. | has an example |
| "The first release's balances and histories also wait for it" | A detail of one upgrade stood among the concepts. | left to the changelog |
| `branch-1` in "Add a learner" | It is a full learner, which is just what a branch is not. | the runbook warns of that; the name stays |
| "Replace a voter" | Eight rules came before the first command, and `tally release` repeated a check that `tally replace` had just printed. | reordered, and explained |
| "each receipt waits for three in turn", in the sizing page | Untrue since [one durable step](one-durable-step.md). | corrected |

| Change | Its answer, from the architecture page | The code |
|---|---|---|
| A new ledger command | `command.go`, `encode.go`, `decode.go` and `check.go` | Incomplete. None of those carries a command out: `book.go` does, and `words.go` describes it. |
| A new alarm | The package that sees the cause | Right for a node's alarms. The page named neither `alarm.Board` nor the alarms that `tally status` raises itself. |
| A new flag of `tally bulk` | No row. It guessed `cli/bulk.go`. | The folder was right. The flags are in `client_bulk.go` and `client_file.go`. |
| How a learner picks its source | `roster/layout.go` and `route` | Right, though `route` has 17 files. The package `feed/source`, despite its name, chooses for a voter. |
| When a follower takes the lead | `policy`, `hedge.go` and `silence.go` | Right for a failed leader. A healthy leader's handover is in `lead.go`, which had no row. |

Every answer led to the right folder, and none to all the files. The table now names them.
