# specs-4: one unreadable block in an old entry ended the node at every start

**Found by** a model tester of what Tally assumes of file systems and of S3.

**How it showed.** The repair's write gave EIO, which counted as a failed disk.

**Cause.** To write part of a page, the kernel reads the rest.

**Fix.** A repair first zeroes each page that it cannot read twice. A repair that fails leaves `disk_damaged` standing, and no longer stops the node.

**Test.** `TestAnUnreadablePageIsWrittenWhole` in `internal/storage/store`.

**Cost.** None.
