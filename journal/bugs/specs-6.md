# specs-6: on btrfs, a node could not start on a full disk

**Found by** a model tester of what Tally assumes of file systems and of S3.

**How it showed.** The start ended with "no space left on device".

**Cause.** A start writes over files, which takes room where the file system copies on write.

**Fix.** There, a node keeps a spare file of random bytes. A start or a prune that finds no room gives back 4 MiB of it, and tries again. ZFS and bcachefs were not run.

**Test.** `TestAStartSpendsTheSpareFileWhereOverwritingTakesRoom` in `internal/storage/store`.

**Cost.** 64 MiB on those file systems.
