# A reboot while a site is down

## Problem
With one site down, a reboot of a second voter stops the log until that site is back, or until `tally resume --without`. Its notary has run throughout, so the rebooted voter is [assured](bugs/tylers-1.md), and so is the other.
Two assured voters already go on beside a third that is heard and cannot sync. Could they go on beside one that is silent?

## The model
[A patch](a-reboot-while-a-site-is-down.two-assured.patch) lets them make their own permit once the third has been silent for 2 s. The simulator then played two histories.

| history | today | with the patch |
|---|---|---|
| c is down, and b is rebooted | waits | goes on after 2.4 s |
| a is cut off while b and c save commands. c goes down. b comes back on a disk from before those, and its notary on a snapshot of its memory from the same moment | waits | **forks** |

In both, a holds the same log and hears the same from b and from b's notary. Only c, its notary or a learner knows better, and the network may hide them all. So no rule of a and b goes on in the first history and stops in the second.

## Options
| option | verdict |
|---|---|
| Go on, and put the second history outside the fault model | Not taken. It is near to what is outside already, where b's memory goes back too. But it is safe today, and the gain is one command after a double fault. |
| Go on only if a has heard b until its reboot | The second history then needs only a shorter cut. [tylers-1](bugs/tylers-1.md) forked on just such a timer. |
| Have the third site's notary answer | It is down with its site. |

The gain would also be small. A notary's lease ends after a minute without its voter and then needs both other seats, so only a quick reboot could go on.
`TestARestoredDiskAndANotarysSnapshotForkNothingWhileTheThirdVoterIsDown` keeps the second history.

## A power cut that costs one voter its disk
[Its argument](bugs/sheriffs-2.md) has the same form, and we checked it against tickets and named batches by reading. Neither changes it: a ticket lives in a notary's memory, which the cut takes, and a name says what a batch holds, and not whether a peer signed it.
