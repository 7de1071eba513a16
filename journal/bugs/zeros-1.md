# zeros-1: zeros ahead of the log passed for lost votes, and hid an older copy of a file

- **Found by** a model's review of the merge that brought preallocation. No release had it.
- **Showed** in two ways. A log that was set aside ended in zeros, which counted as damage, so `tally successor found` demanded `--give-up` though no vote was lost. That undid the last mend of [masons-3](masons-3.md).
  And a copy of a segment from before the log had filled it had the full length, so neither a start nor the guard missed its 12 MB.
- **Cause.** Both rested on a file's length being the log's.
- **Fix.** The zeros now leave out a segment's last byte, so only the log gives a file its full length. A set-aside folder notes how far its log was synced, and only zeros past that are no damage.
  An older copy of the last file can still reach past the checkpoint, so a start also asks whether only zeros follow the start of the last block's record.
- **Set aside.** Reading the end of every segment at a start, as the review proposed: that is 55,000 reads for a day's log, and gaps and attachments end in zeros too.
- **Left.** A copy that first runs ahead of the log within one file, and is then overtaken by it, has the full length. A read or the scrub finds its zeros.
- **Tests.** `internal/storage/store/zeros_test.go`.
- **Cost.** One sync in each segment makes the file longer.
