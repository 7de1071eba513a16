# storage-9: large commands filled every node's memory

**Found by** a model tester of storage, the archive, backup and audit.

**How it showed.** Voters with 256 MiB grew to 520 MiB under commands of 10,000 legs.

**Cause.** The cache kept 96 tiles by count, at 50 MB each.

**Fix.** It keeps only two tiles of over 1 MiB. One read still loads a whole tile.

**Test.** `TestTheCacheKeepsFewLargeTiles` in `internal/storage/store`.

**Cost.** More reads of the index under such commands. Not measured.
