# runners-2: while the archive hangs, cancelled reads make other reads fail

Fixed, at the second try, which is ported from [the work that was set aside](../set-aside.md). Its test was seen to fail before the port.

- **Found by** a model tester of the newest fixes of the client and of `tally bulk`.
- **How it showed.** With the S3 server paused, a service cancelled 60 reads of an old entry a second. Over a third of its reads of new entries then failed with `ErrFull`.
- **Cause.** A read of the archive does not end with its call, which so keeps its place for 30 s despite [porters-5](porters-5.md).
- **Tried.** Further reads were refused while 128 had each taken over 2 s. That failed patient readers of a healthy archive ([joggers-1](joggers-1.md)), which is worse.
- **Fix.** Each read gets a handle of the store that carries its call's context, so no method needs another argument. It costs 24 bytes a read.
- **Test.** `TestCancelledReadsOfAnArchiveThatHangsHoldUpNoOthers` in `internal/api`.
