# Defaults that a review found unsafe

A model read each warning and option in the docs and in `--help`, and upgraded real clusters from 536a348 with both releases' commands.

| what was found | options | choice |
|---|---|---|
| `tally resume` only mentioned an archive that did not answer, and took an empty mount point for one with nothing to say. After a whole site is restored, the archive may be the only true witness. | Warn; or let `--no-witnesses` cover it; or a flag of its own | It refuses, unless given `--without-archive`. A cluster with no learners needs `--no-witnesses` every time, and would never have asked its archive. |
| A voter and a learner on one host could label an unmounted folder between them, and prune into it. | The machine id, which containers lack and clones share; or the host in the node's address | The address. Two containers with their own addresses on one host can still do it. |
| A file that the old `tally bulk` sent after the switch was paid again by the new one, with exit code 0. | The ledger could doubt all of a name's lines once it opens an account above 2⁶³; or the command can look for that file's claim | The command. The rule in the ledger would make anybody with random account numbers add `--new` to every file. |
| The reverse: the old command pays a file that the new one has sent. | Open a claim account for every file, for ever | Not mended. The changelog says to upgrade the command before the switch. |
| `tally upgrade finish` exited 0 with all voters down. | | It is finished only if all three answer. |
| Fresh ids were refused as outside the window, once in the random fault runs. The likely cause is a status that had waited on a stalled connection, and set the current time back by over a horizon. | Add the wait that its echo allows; or count that clock as unheard | Unheard. Adding the wait let one fast clock move log time ahead, which the simulator caught at seed 2702. Only the wait beyond the usual round trip counts, or far voters with a short horizon never propose. |
| A voter that was rolled back raised `two_voters_lost` while it still took retired, wiped voters for its peers. | | It waits until it has gained nothing for 5 s, names its epoch, and says to ask `tally status` first. |

Reading found nothing in these: a "not found" from the archive's index of ids, which is never final; seals, since only a certificate lets a block into the log;
tokens and renewals; and what salted proofs show to a client.
