# inventory-64: the checker's operator was taught a resume to pass a seed

A model found it in an inventory of the journal. The cause, the fix and the runs of seed 3105969180 are in [forks-13](forks-13.md).
