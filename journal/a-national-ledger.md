# A national ledger

## The problem

At 100 million accounts a voter took 24 s from a kill to a proved balance, just after a snapshot. Hashing the rows' tree was 35 core-seconds of that.
Just before the next snapshot it would also have replayed 9.5 million entries, for over 40 s more. The ledger stopped at 268 million accounts, and a scattered number cost 174 bytes.

## Deltas

| Way to know what changed | Verdict, all by reasoning |
|---|---|
| Pages of 512 bytes, which were already noted | 40 MB/s at 40,000 uniform transfers a second, as much as the log |
| Compare with the last saved checkpoint | It must be held meanwhile, with hundreds of MB of old pages |
| A list of writes | Unbounded while accounts are opened in bulk |
| **A bit for every 32 bytes, in place of the bit for each page** | The same one access for a write, to a table sixteen times as large |

Between two snapshots, uniform transfers touch half of all groups of rows. So a saved lowest level is of little use unless the deltas keep it current. They treat it as one more array of 32-byte cells.

- **Deltas are beside the snapshot, whose format stays.** The last release lists only the files that it knows.
- **Only the manifest is trusted.** What is loaded is checked against the last delta's, and each tree against its root. After any failure all deltas go, which costs only a replay. Checksums keep a fold from copying a damaged level on.
- **A whole snapshot is folded from the disk.** Writing 16 GB from memory would keep minutes of overwritten pages. Only the first, and one after damage, come from memory, and no delta is written meanwhile.
- **A start hashed every page twice,** once to check it and again for its first state hash. It now keeps the first hashes, and reads on all processors.
- **A peer is lent the state after the deltas,** as far as the archive has come. That state stays the same while a loan lasts, or a broken transfer would start over.
- **A tree's levels are in slabs.** Growing one array took a second copy, which is 4 GB at 500 million accounts.

A test of damage found that a bad level was hashed again at every start until the next fold. It now makes a whole snapshot due.

## Scattered numbers

An account with its hashes is 51 bytes, and so is a gap's row. No index could reach 80 while each gap had a row.
From version 4 a provable row lists up to forty numbers with their slots. It is both the index's leaf and the proof of any absence, and a run of accounts takes two items.

Dropping the gaps altogether would have had every older client refuse every absence, in ledgers that gain nothing. So the first 65,536 gaps keep their rows.
A table never shrinks, so gaps from before the upgrade keep their memory.

## A wiped voter

With an archive, one that is over four million entries behind already took a snapshot. Without one it still copies the whole log before it votes.
Skipping there is one line, but three lost disks in turn would then lose the old entries. It needs a store that can be filled in backwards, which was not built.

## Figures

Each is one run on three cores of a host whose load was 75 to 400, and which withheld about 40% of its time. Old and new were not timed in turn, so no change has a figure of its own.

| `BenchmarkAccounts`, 10 million | Bytes an account |
|---|---|
| Consecutive | 55 |
| With check digits, opened by 400 branches in turn | 76 |
| Random | 80 |

Its times varied too much to compare. At 500 million it did not end within its 240 s; the sum of the parts is 26 GB.

`BenchmarkNationalLedger` ran three voters, their notaries and the client on those same three cores, with files in memory.

| Accounts, and transfers a second | State loaded | Kill to voting | To a proved balance | p99, ms | While all three write | A voter's peak |
|---|---|---|---|---|---|---|
| 5 million, 5,000 | 1.1 s | 2.4 s | 3.5 s | 70 | 102 | 1.1 GB |
| 100 million, 2,000 | 12.8 s | 15.4 s | 25.9 s | 93 | 104 | 6.0 GB |

These miss the targets of 10 s and 50 ms, and do not say whether a machine of a voter's own would.
