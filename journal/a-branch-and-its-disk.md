# No answer of a branch rests on its disk's word

## The problem

[A tester](testing-branches.md) damaged the bbolt file of a branch in four ways. Three patches followed: a check of both neighbours after a search, a sum of checksums at the start, and a remembered index.
Three faults were left. A page that went stale while the branch ran showed an old balance at a new index. Two of 2,000 flipped bits hid lines. A page that led to itself overflowed the stack.
All had one cause: a checksum beside a value says that it was once written, and nothing about the path to it.

## Options

None but the last was built.

| option | why not |
|---|---|
| Keep each account's head in memory, and chain its stored lines | Memory grows with the accounts. A page of an old history must be checked from the head down. Gaps break the chain, and a search by time or for a gap rests on absence, which no chain shows. bbolt would still follow a bad pointer before any check. |
| A Merkle tree among bbolt's values | As much code as a tree of pages, and the same overflow. bbolt maps its file, so nothing can check a page before it is used. |
| Pebble, whose files never change | Its checksum lies in the block that it covers, so an old block that fits is believed. It also brings compactions and over a dozen modules into every process. |
| **A copy-on-write B-tree whose pointers hold the hash of their target, with the roots in memory** | Chosen. ZFS keeps its checksums in the same place. |

One function reads the disk, and it compares a hash that came, step by step, from memory. So absence is checked as well as presence, and a cycle would need a hash that contains itself.
A failed read ends the transaction, so no caller can take it for an absent key. The three patches, the checksums of values, the code that gave mapped pages back, and bbolt are gone.

A start must still take the header from the disk. It gets some whole commit, and the barrier that a branch passes before it answers makes up for an old one.

## After damage

The branch used to exit and ask for its file to be deleted. It now sets the file aside and copies again, but only once a barrier has passed: that keeps its index from going back,
and a branch that is cut off goes on answering from the pages that are whole. Mending one page in place was not built, since a lost inner page does not say which movements it led to.

## Numbers

With 25,000 accounts, on a busy host, a branch that followed a burst of 40,000 transfers peaked at 62 MiB, and one that fetched them afterwards at 55 MiB.
At the end 20 and 16 MiB were their own, and the rest was the program's file. Their files had 14 and 17 MB. The old store was not timed beside them.
