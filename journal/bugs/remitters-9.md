# remitters-9: the fourth release's `tally bulk --again` still sent a file with ids

- **Found by** a model tester.
- **How it showed.** A file was paid as a batch, and once more from a machine that was not upgraded.
- **Cause.** With its own ids, that sender uses none of the commands that version 4 refuses.
- **Fix.** It begins by asking for the progress of a digest of zeros, and version 5 denies that.
- **Still open** for the fifth release's `--again`. Its run carries the same bytes as a program's that waives by an index on purpose.
- **Test.** `TestASenderFromBeforeNamedBatchesIsTurnedAwayAtItsFirstQuestion`.
- **Cost.** That sender can no longer send any file of payments after `tally upgrade finish`.
