# runners-2: while the archive hung, cancelled reads made other reads fail

Partly fixed: a much higher rate of such reads still fills its own connection.

- **Found by** a model tester of the newest fixes of the client and of `tally bulk`.
- **How it showed.** With the S3 server paused, a service cancelled 60 reads of an old entry a second. Over a third of its reads of new entries then failed with `ErrFull`.
- **Cause.** A read of the archive does not end with its call, which so kept its place for 30 s despite [porters-5](porters-5.md).
- **Fix.** While 128 reads of the archive have each taken over 2 s, further ones fail at once, as if it were down. Calls are still not cancelled, so about 450 such reads a second on one connection would fill it for up to 30 s.
- **Test.** `TestReadsDoNotPileUpAtAnArchiveThatHangs` in `internal/storage/store`.
- **Cost.** An archive that is that slow under load is refused too, and so is one that has come back, for up to 30 s.
