# wardrobes-5: a bare mount point passed if the noted data folder was a link onto it

- **Found by** a model tester of the fix of [janitors-4](janitors-4.md).
- **How it showed.** `data` was a link onto a volume that was not mounted. `fence --data` with the true path exited 0, and the successor had 127 of 1,143 entries.
- **Cause.** A link that dangles was not read.
- **Fix.** It is, once. A dangling link to a further link is not followed.
- **Test.** `TestABareMountPointIsRefusedThoughTheNotedLinkDangles` in `internal/recovery/mark` fails without the fix.
- **Cost.** None.
