# Bulk files: what is paid is never guessed

Model testers found six ways in which `tally bulk` paid a line twice or never: money-3, money-7 to money-10 and record-3 in `bugs/`.
A file's row in the ledger was sound. The faults came from inferring payment from a line's contents, or from a local file.
Mending them one by one made new double payments in a model of the design, so they were mended together.

**Contents may stop a line, and never count for having paid it.**

- A row has one round. A finished file is refused.
- A retry is a new row, and sends exactly the chain of refusals of the row before. A line that was refused as `overlap` or `too_old` needs `--again`
  there, even once the ledger has forgotten why, since after 90 days every script has `--new`.
- A second payment has a name. A row that is keyed by the name alone holds 31 bits of the commands' digest, so a mended file is not paid under it again.
- Overlaps are checked before the row begins, to spare a row, and after, so that nothing falls between that check and the ledger's own.
- The ledger keys a line by its command, and stores its file. So equal lines of one file need no numbers.
- A line is `too_old` if another file has booked since its own began, and the floor has reached that beginning. Without the second condition, two files
  that run together would be stopped by the routine forgetting of lines that are 90 days old.
- The second release's claim is a plain open with no owner. The present command names the owner, which works under rules 1 too.
- In a file that goes by ids, debits of one account travel together only where its funds, read before each wave ([purses-8](bugs/purses-8.md)), decide them. They had always done so, and busy cores were enough
  to have the wrong ones refused. Sending all of them singly was too slow for their ids ([payments-4](bugs/payments-4.md)).
- A file that was begun by ids under rules 1 is finished under the ledger's count ([payments-5](bugs/payments-5.md)).

`TestAClerkWhoFollowsTheAdvicePaysEachBillOnce` sends, mends, re-sorts, extends and repeats files from two folders, with kills, overdrafts, forgetting,
expired ids and a successor, and does what each message says.

What can still pay twice: a new name, `--again` or a false `--new`; and a line that was paid outside a file, with a reference on one side, or beyond the history that a resumed run reads ([K14](bugs/K14.md)).
Under another state machine, only the progress file prevents it.
