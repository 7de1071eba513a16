# Old references and holds are converted once

**The problem.** Two wrong payments outlived every fix, because they lie in what earlier versions of the ledger left.
A reference that was forgotten before version 5 left nothing behind, and was booked again under a later date ([inventory-30](bugs/inventory-30.md)).
A hold from before version 4 answered to its entry's index, which a successor may give to another hold ([porters-9](bugs/porters-9.md)).
Each had an expected failure, and each earlier fix was a special case at the caller: a search of histories, and `--read-in`.

**The rule.** Version 6 books no unknown reference of an owner with lost texts, and ends no hold by its index. `tally upgrade finish` brings a cluster there once.

## References

| Option | Verdict |
|---|---|
| Refuse such an owner's references for good | Safe, and stops the owner. |
| Let each sender compare with the histories | It was built for files, in 2,000 lines, and cannot cover a payment by hand. |
| Have the nodes read the archive as they apply the switch | Applying would depend on a disk that a node may lack. |
| Log the texts before the switch | Released nodes cannot apply that command, so there would be no way back. |
| Read before the switch, and log straight after it | Chosen. The owner waits only for the last few entries and the commands, of 4,096 texts each. |

- All progress is one mark for each owner in the ledger, which its last command clears. A run that is interrupted leaves that owner refused, and never open. The next run reads the log again; no file of progress was worth its faults.
- Only booked texts are logged, so results must be proved. A refused bill has to stay payable.
- Texts that the ledger still remembers are sent too, and it skips them. Leaving out those above the owner's floor would save some of the log, and was not built.
- A waiver names its entries. A bare flag would also waive whatever the archive fails to give for a moment.
- The list of owners is asked for again after the switch. Under version 4 an owner can forget its first reference while the log is being read, and the reading then starts over.
- The release's own `upgrade finish` can make the switch on new voters, and converts nothing. So the nodes raise `upgrade_unfinished`.

## Holds

The first design had only the command list the holds and refuse. That leaves two ways to strand a hold, which could then only expire: the release's command, and a hold that is placed between the look and the switch.
So the voter that is asked for the switch looks itself. Versions 4 and 5 place no hold without a reference, and still end one. A voter under version 2 or 3 therefore logs version 5 first, and looks again.
The price is that such a cluster can be left at version 5 by a command that fails. `TestNoHoldThatIsPlacedDuringAnUpgradeIsStranded` places and voids holds throughout.

## What is left

With the bound `dated` at 0, or in waived entries, a reference's date is part of it. Bounded memory cannot tell every old text from a new one.
A cluster that has not finished its upgrade keeps both faults.
