# folios-1: the scrub could check the page cache, and not the disk

- **Found by** a model's review of the design, on ext4: an eviction left 256 of 256 pages cached.
- **Cause.** Linux drops only the folios that lie wholly inside a range. One caller aligned its range, and three did not. `disk.Mem` evicts exactly, so no test saw it.
- **Fix.** `disk.File.Evict` widens every range to whole folios, so no caller has to know. The scrub also took a tile's first and last entry for its bounds, though a voter's entries lie out of order, and never evicted the index. It now does both.
- **Test.** `TestAnyRangeThatIsEvictedIsReadFromTheMedium` changes a bit under the cache of a loop device.
- **Left.** ZFS keeps its own cache, which `FADV_DONTNEED` leaves alone. That is by reading OpenZFS's issues 13694 and 18399, and the manual says so.
