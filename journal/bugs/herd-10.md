# herd-10: a slow forest was sent its backlog again every five seconds

- **Found by** counting what the sealer sent in `quiet-herd.json`. For 25 s after the release, all of it had been sent before.
- **Cause.** The wait before a second copy doubles with each, but that back-off ended 4 s after the copy. A slow forest's wait is longer than that, so it never doubled.
- **Fix.** The back-off lasts for four of the waits.
- **Test.** `TestASlowForestIsSentItsWindowAgainEverMoreRarely` in `internal/feed/route` fails without the fix.
- **Cost.** None was seen.
