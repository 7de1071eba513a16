# ci-rot-1: the checker's trap damaged a copy that was no entry

- **Found by** the checker's seed 3 on two busy cores: "a was released, though entry 8137 is damaged on the disk of c".
- **Cause.** The test's. That command had been sent again during a change of leader, and c's log had it in two batches, 130 KB apart. The trap flipped a bit in the first, and wanted it mended. The block's record shows that the second was the entry.
- **Fix.** The trap draws again if either voter has the command twice. Its demand is unchanged.
