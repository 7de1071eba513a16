# Trying to make a file pay twice or wrongly

A model that had written none of [files by reference](files-by-reference.md) played a careless clerk on real processes: a cluster of 8b2565ed with half-paid batches that it then upgraded, and a new one under faults.

## What broke
[whole-numbers-beside-an-asset](bugs/whole-numbers-beside-an-asset.md), [ignored-asset](bugs/ignored-asset.md), [paid-lines-listed-as-unpaid](bugs/paid-lines-listed-as-unpaid.md) and
[cut-after-a-split-account](bugs/cut-after-a-split-account.md). Two rows' slips could also cancel unseen, if an amount had a word after it, or if one difference was counted several times towards the bound of six.

## What held
- 52 payrolls of 3,000 lines were half funded and sent by killed, paused and rival senders, with closes, sorted copies, lists of unpaid lines and payments by hand. Voters were killed and paused meanwhile. Every balance was exact.
- No amount by hand was taken in another unit or asset, in a transfer, hold, post, return, mandate, limit or open. Wrong values of `--after` and mistyped owners were refused.
- The last release's sender paid nothing without references after the upgrade.
- Of 132 variants of two files, none was misread. One with a space after each comma but the last was refused, and is now taken.
- After the fixes, 34 million of the typist's careless files were drawn. The 400,000 that a rough filter thought could be misread with the right total were read, and none broke the test's rule.

## A cut in the last reference
No rule both takes every ordinary file and never pays twice. A file with no last line end that pays `RENT-1`, and then one that pays `RENT-10` the same amount, are January and October.
They are also a cut file and its whole, byte for byte. So this stays a limit, which a `Total` row removes.

| Considered | Why not |
|---|---|
| The ledger marks the reference as perhaps cut, and refuses longer ones with the same payment | It refuses October, and needs new state. |
| The later sender asks for a batch whose file is its own with a shorter last reference | It cannot help a file of one line, a corrected file, or a cut copy that comes after the whole. |

The typist's test now allows just that: in a file that has lost its end, the last row's reference is the start of its own, or of a cell that a split name or memo has moved there. Accounts and amounts must be right.
