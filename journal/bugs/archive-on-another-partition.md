# known-10: `release` passed a disk that had the archive on another partition

- **Found by** a model's review of [public-100](public-100.md), by reasoning.
- **Cause.** Only the two file systems were compared.
- **Fix.** Both are followed through partitions, logical volumes and arrays to whole disks. [What is left](../copies-that-tally-cannot-see.md) is a known issue.
- **Test.** `TestPartitionsAndLogicalVolumesOfOneDiskShareIt`, on a model of sysfs.
