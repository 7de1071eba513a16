# Testing the upgrade

A model that had written none of the code upgraded clusters from 9981875a for about 50 minutes, by the changelog and the runbook. The verdicts are model-labelled.
The nodes were real processes on two cores of one host, with their data in memory and a folder as the archive. So systemd, SSH, S3 and lost unsynced writes were not tried.

## The rolling upgrade

The cluster had three voters, two full learners and a thin one, 300,000 accounts, a pruned log, backups, revoked and renewed credentials, holds, a mandate and two interrupted files.
The Go client of 9981875a paid 100 times a second throughout, resent ids, repeated references and read its own writes. That release's `tally transfer` ran in a loop, and its `tally follow` until the switch.

| stage | faults |
|---|---|
| forward | A learner was off. Old and new voters were killed and paused, one as a file was sent, and one was wiped. The new build pruned. |
| every node back | Two were killed first. The old program restored a backup that the new one took, and pruned on. |
| forward again, and the switch | A pause and a kill. Notaries came with the switch in one run, and after it in another. |
| afterwards | The learner returned. A notary and a voter were killed, and a backup of 9981875a was restored. All voters were killed and lost their marks. |

| commit | receipts that verify | payments, each booked once | longest wait |
|---|---|---|---|
| 00eaf73f | 16,933, and 150 files | 15,394 | 3.1 s |
| a6ba0a5a | 19,529, and 173 files | 17,754 | 2.9 s |

Balances agreed with the receipts on all six nodes, and added up to zero. Every line of every file was paid once, and every audit was sound.
Four earlier runs failed on the script's own mistakes. Two of those were wrong guesses: that `tally release` passes beside an old voter, and that the old `tally bulk` never exits 6 after the switch.

## What else held

| tried | outcome |
|---|---|
| In a mixed cluster: restores and resumes by both programs, newcomers of both builds, and enrolment | All worked. |
| A step back after notaries were issued and a `finish` was refused | The nodes ran, and every user was served. |
| The switch in the middle of an old `tally bulk` of 200,000 lines | It stopped after 15,118. The new command named the next line, and the payee's total was exact. |
| An old learner started after the switch | It raised `build_too_old`, and went on with the new build. |
| Pruned and archived data of 536a348, 9bca2f6 and 9981875a, after a kill | All 50,000 balances were right on five nodes, audits were sound, and each release's backup was restored. 536a348 needed `resume --no-witnesses`, and its receipt and statement exit 7, as the changelog says. |
| About 95 commands, JSON calls and Node.js examples from the docs of 9981875a, in six pairings of program and cluster | Exit codes and JSON fields differed only by the changelog's steps, and as below. |
| `apidiff` on the six public packages | Only two version constants changed. |
| Its registry example, built against both and upgraded node by node; its settlement day with the changelog's two edits | Both worked. |

## What broke with no step

None lost money or paid twice. Each follows from a deliberate change, so each got a step and no code changed.

- **A program that posts, voids or reads a new hold by its index** is told that the hold has ended, and the funds stay held. The old `ledger` example does so. The changelog said this only of the command line.
- **The old `tally audit`** stops at the switch. Auditors were not told to upgrade.
- **The old `tally credentials renew --all`** fails on a folder that has issued a notary, which matters after a step back.
- **`tally release`** may refuse while a voter is old, although the changelog says to wait for it before a wipe.
- **`tally balance --unproved --json`** has no `proved` part any more.

Three more steps stood among the features: the systemd units, the S3 options, and readers of a ledger with many gaps.

After the switch the new `tally bulk` took 13 to 17 s for a file whose payer had about 13,000 to 25,000 earlier payments, many of them archived. The search of histories for equal payments is the likely cause, and was not profiled.
