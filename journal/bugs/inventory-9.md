# inventory-9: a rehearsal with copies of all three voters ruins the true disks

Open, as the rest of [forks-7](forks-7.md). A model found it in an inventory of the journal.

**How it shows.** Copies of all three reach their notaries and each other, start unattended, and certify. The true disks are then really out of date.

**Why it is still open.** To all six processes, such copies equal the true volumes after a power cut that moved them to other hosts, which must need no operator. Two fixes were weighed, and neither was written.

| fix | why not |
|---|---|
| A disk on another host is not vouched for. | Containers and cloud machines often come back on other hosts, so a plain power cut would take `tally resume`, whose false word can fork the log. |
| A mark proves only the folder that it was made for ([marshals-3](marshals-3.md)). | A folder that is moved to a larger disk would then need both peers, and a copy that reaches them is readmitted all the same. |

**Test.** The expected failure `inventory-9`.
