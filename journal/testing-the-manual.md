# Following the manual as a newcomer

A model that had not read the code followed the README and `docs/` once, in a few minutes: `tally dev`, a cluster from `tally init`, the sample CSV file, a voter's replacement, and audits of a folder, a node and a backup.
All ran on loopback addresses, so the runbooks' SSH and systemd steps were read and not run. The labels are model-labelled. Every task succeeded, and each sentence below is now rewritten.

| Page | Sentence | Fault |
|---|---|---|
| README | "An old copy of the operator's folder can issue a client's name that is in use" | Untrue as an open bug: the log does not list such a key. |
| README | "A command that a voter accepted just before its sender was revoked can still be logged." | Misleading: it is denied. The four open bugs of revocation and the wrong data folder were missing. |
| README | "Learners and the network are not trusted." | Reads as a promise of secrecy. A learner reads everything, and nothing stored is encrypted. |
| README | "Each voter needs a notary" | The cluster just above it has none. |
| README | "Only Tally encrypts", "It misses 50 ms" | Encrypts what, and which 50 ms? |
| README | The table of pages | It lacked `export.md`. |
| auditing | "33 million ids ... which is more than a voter may" | Untrue, and a bug. See below. |
| auditing | "`--node NODE`" | A name is refused there, though `tally release NODE` takes one. `INDEX` was not explained. |
| auditing | "Put a copy of a voter's in that folder", "So is that of a backup" | A voter's what, and that what? |
| files | "Their file can then still be extended, but only if they come first" | Who are they? |
| files | "Neither covers a payment that is still to come" | "Covers" could mean pays or stops. |
| files | "predate its notes", "payments without a note" | A note is something else further down the page. |
| files | "The archive is given half of `--timeout`. If that finds lines" | "That" is the search. |
| files | "stops if payments since then are forgotten. Beside 40,000 transfers a second of the same owner that takes 26 s" | Not understood at a first reading. |
| runbooks | "The command says as soon as the newcomer votes." | It follows a paragraph on another command. |
| runbooks | "until `tally release --config ... --connection ADMIN` passes" | That refuses while the voter runs, and the runbook stops it only afterwards. `ADMIN` was not explained. |
| operations | A generation rises "at the first start" | Not always: it stayed 0 on the machine that ran `tally init`. |
| operations | No `stop_delay` is needed if the balancer "retries refused connections elsewhere" | [Untrue](testing-the-surroundings.md). |
| concepts | "rollback marker" | Errors, units and the protocol say "continuity mark". The page now gives both names. |

**The bug.** A voter's window grew to 84 million ids, and the audit's stayed at 33. With a long `--horizon`, one honest late command would have made the audit of a sound log incomplete.
That was shown to scale, in a unit test. The audit's bound is now derived from the voter's. At the default horizon and rate it holds as many ids as before.

## A second reading

Another model that had not read the code followed [getting started](../docs/start.md), changing only the ports, and every step worked. It also repeated and changed batches, replaced a voter with a spare,
released a running and a stopped voter, and got all three verdicts of an audit. It read the README's commands and the runbooks' SSH steps, and did not run them. These findings are model-labelled, and each sentence is now rewritten.

| Page | Sentence | Fault |
|---|---|---|
| files | "A line whose reference was paid earlier is counted as 'booked before'" | Untrue if the command or date differs. After the tour, the page's own sample gets `reference_reused`, since it gives INV-17 a date. |
| files | Exit code 0: "Every line is paid" | That is also true of a finished batch that is run again, which exits with 4. |
| files | "An equal payment that is made later", "It never pays a reference twice" | Later than what, and what is it? |
| files | "and as many of credited ones" | As many accounts, or movements? |
| files | "That takes 26 s ... needs a higher bound `payments`" | Reads as if stopping took 26 s, and names no command. |
| files | "the empty cells that merged cells leave", "the larger unit", "leave those in the order" | Each took a second reading. |
| auditing | "how far that should reach", "For anything else" | What should reach, and what else is there? |
| auditing | "two deduplication windows", "The voters' searches" | Neither term is explained on the page. |
| runbooks | "That check reads the whole log" | No check had been named. |
| runbooks | "the first three lines of this section", "the voter that it stands by for" | The section begins with prose, and "it" could be the notary. |
| runbooks | "`--timeout` counts only while", "Issue a client", "one with free room for twice the backup", "while a voter or notary is." | Each took a second reading. |
| runbooks | "Until the next command any node can go back" | Reads as the log's next command. It meant `tally upgrade finish`. |

Two messages of `tally bulk` mislead, and are unchanged. It says "2 of 2 commands are done" when one was refused and will be tried again.
And it advises `--again` "to pay them once more" for a file whose lines all have references, which `--again` rightly does not pay.
