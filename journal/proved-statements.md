# A statement is a chain of proved lines, read oldest first

## Problem
A lying learner showed 9,000,000 for 100, denied an open account and hid the newest debit, and every tool accepted it. A statement was built
in memory: 200,000 lines took 3.9 GB. Its opening balance and its end were the node's word.

## Should a balance wait for its proof?
State hashes come about every second, and a barrier takes 25 ms.
1. Always wait. Every lie is refused, but each existing program's fresh read takes up to a second.
2. Send the newer entries with their inclusion proofs. Their results are still the node's word, so a refused overdraft could pass as booked,
   and a busy account has thousands. Not built.
3. Answer at once with both the present account and the proved one, and refuse any contradiction. A node can still invent a change that
   is newer than its state hash, which the answer then marks as its word.

The Go client's `Balance` is 3, and `ProvedBalance` is 1. The command waits, since a person will not notice a second and may miss a label.

## Links lead back, and statements run forward
1. An index for each account on every node. It costs disk for each line and must be pruned and archived. Not built.
2. Walk back into a temporary file, and read that in reverse. A library call would then need gigabytes of disk. Not built.
3. The node walks back without proofs and names every 500th entry. The client then reads those pages oldest first, several at once.
   The marks need no proof, since wrong ones give pages that do not join. Built. A short statement is still one call.

A page that the node cuts short, for large memos, is read twice and not kept. To find where a range ends, the node also scans forward from
the index, since a busy account has a long way back but a line near any index.

Neighbouring entries share most of their proofs. Leaving out the shared hashes gives 990 bytes of JSON a line, where two whole paths alone
would take 2,000. A time becomes an index first, proved by the times of two neighbouring entries, so all later checks are on indexes.

## What went wrong
- The client skips the check of a state proof if it knows that state already. The statement saved the node's copy of it, unchecked, so a liar
  could make an export succeed whose file did not verify. The test that changes every field of every answer found it. The checked proof is saved now.
- Pages ended after a second of work, for histories in the archive. A fault run then reported a history that differed from the reference
  ledger's, on a machine so busy that reads took 2 s. A short page [does that](bugs/K16.md). Only statements ask for
  early ends now.
- Waiting for a state hash relied on a barrier to prompt one. Under rules 1 it does not, and a statement of an idle cluster waited for ever.
  The test that crosses the switch found it.
- A node that lagged behind the switch called a sound read of a hold invalid, so no other node was asked. It is unavailable now.
- Checking a file on one goroutine gave 17,000 lines a second, half of it in JSON. Decoding and hashing now run several pages ahead.

## At ten million lines
One run each on a busy 32-core VM, against one account with 10,000,001 movements, each with a reference and a short memo. The peaks are those of `/usr/bin/time`.

| command | seconds | peak MB |
|---|---|---|
| `tally statement`, as CSV | 106 | 63 |
| `tally statement --json`, piped into `tally verify /dev/stdin` | 173 | 95 and 64 |
| the same for 100,000 memos of 3 KB and 400 of 1 MB | 20 | 171 and 79; 131 as CSV |

`tally balance` took 542 ms in one call, and takes 1.0 s each when run back to back. It is option 1 above: only a state hash after the barrier
shows that no debit is hidden, and those come once a second. `--unproved` does not wait. Letting a quiet log save up checkpoints would hide the wait
from a person and not from a script, and was not built.

`tally bulk` holds its file so that what is sent is what was checked, which took 1.0 GB for a million lines. Keeping each line's bytes, and parsing them
again when needed, took a dry run of that file from 961 to 713 MB with the same output. It still grows with the file.
