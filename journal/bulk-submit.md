# Bulk submit writes its ids down before it sends them

This still holds for files that the ledger cannot count. [bulk-files-in-the-ledger.md](bulk-files-in-the-ledger.md) has the others.

## Problem
Running an interrupted file again must book nothing twice. The log removes duplicates by id, so each line needs the same id in
every run.

## Options (reasoned about; only the last was built)
1. Derive each id from the file's hash and the line number. It needs no state, but an id starts with a timestamp that must be recent,
   and two honest runs of the same payroll file could not be told from a rerun.
2. Make users put an id on every line. That is allowed, but the ids expire if the file is a minute old.
3. A progress file. Ids are made for up to 4,096 lines at a time, and synced before the first is sent.

An id that was recorded and never sent may have expired by the next run. The line gets a new id only after a voter with the whole
log says that the old one is absent and can no longer be appended. A learner's word is not taken, since nothing proves absence.

## A copy without its progress file
That booked everything again, and the manual only warned of it. Something other than the progress file has to remember the run.

1. A list in the user's settings folder knows nothing on another machine, which is where a copy usually goes.
2. Searching the debited account's history for the first lines has no bound, and refuses two payrolls that merely begin alike.
3. Demanding a flag for every first run ends with that flag in every script.
4. A claim in the ledger: opening an account succeeds once, so the run opens an empty one whose number is a hash of the submitter and the commands.
   It is exact, holds for good, and settles two runs that race. It costs one entry and 32 bytes of state for each file, and only the ledger can hold it. Built.

The claim's memo holds a token from the progress file. A run that died just after its claim therefore knows it for its own, even once the id is forgotten.

## Order
One line at a time is about 80 lines a second at a round trip of 12 ms. Sending everything at once lets a resend overtake the line
that opens or funds its account. So lines are grouped into waves by the accounts that they touch, and a test checks against the
ledger that shuffling a wave changes no result. Debits of one account share a wave, or a payroll would be serial. On a local cluster,
8,001 lines over 10,000 accounts took 0.54 s.

## What went wrong
- Finishing a chunk dropped the ids of later chunks from memory. Runs did not reach that state, but a test that strips the "done"
  lines from a progress file booked twice.
- Accepting a bare carriage return as a line end made the scan quadratic: 7 s to refuse a line of 8 MiB.
