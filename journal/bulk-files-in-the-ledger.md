# A bulk line carries its turn, and the ledger keeps the count

## Problem
A file's only memory was the ids in its progress file, and ids expire. With retention on, a run that was resumed two minutes late stopped
for ever. Lines that depend on each other went one round trip apart, 660 a second. And a claim knew only the whole file, so a file with
one line mended was paid again.

## Options
1. Many lines in one entry. Order is then free, but a line has no entry, memo or receipt of its own, and an account would have several
   movements in one line. Not built.
2. Let the ledger buffer lines that come early. That is state which a client can fill. Not built.
3. A row for each file holds the last line done. A line takes effect only in its turn, and the sender goes back when one is turned away. Built.
   Ids no longer matter, so a run resumes at any time and from any machine, and two runs of one file share the work.

A line names the one sent before it, so lines that the user skips need no entry. The window of lines in flight halves whenever one loses
its turn. On a machine with four times more work than cores, a million alternating lines took 1.16 million entries.

## Overlap
Each booked line without a reference is remembered like a reference, by a hash of its command and of how many equal lines came before it
in its file. So a file may pay one amount twice, and its order does not matter. The tool asks first, to list the overlap with nothing sent.
The ledger checks again in each line's turn, so a race pays nothing twice. The question goes only to voters, since its answer is not proved
and a lying learner could have had lines skipped.

The memo is left out. With it, mending a memo would pay the line again. Without it, "January fee" and "February fee" overlap, and the user
has to choose. A needless question is the smaller harm.

Once any of a name's lines is forgotten, every new file could overlap it. A summary of each old file could clear some, but no summary of
bounded size clears large files, so the user vouches with `--new`. A file that is still its name's newest needs no such word to resume,
even if its own lines have pushed each other out.

## `--again` and the last moment
`--again` on a finished file starts a new round. A run that dies between its last line and its report looks finished, and the advice
"run the same command again" would then pay a third time. The ledger cannot know what the user has seen, so a local file marks the
round until the report is printed. A test fails the output of such a run and repeats it.

## CSV
Of 68 and 59 variants of two sheets, as people and spreadsheets save them, none was misread in silence. Two ordinary forms are refused
on purpose. `1.23450E+03` may have been rounded. An unknown column may be a misspelt `reference`, and dropping it would drop the protection.
Guessing the decimal mark from the other rows was rejected: a payment's amount should not depend on its neighbours.
Protobuf's JSON reads `"1.000"` as 1, so JSON Lines refuses fractions before it parses.
