# port-slow-replay: a replay of the archive read the disk six times for each entry

- **Found by** a model's review of 43d5c995. It was never released.
- **How it showed.** A node with no snapshot read the archive at 11 µs an entry, and not 2 to 3. After a jump or a restore it took 700 to 1,200 µs, which is half an hour for 2.4 million entries.
- **Cause.** A replay took each leaf from the store, to spare hashing it. Before the store's first entry, that searches 4,096 borrowed ids, or the archive.
- **Fix.** There it hashes the entry.
- **Test.** `TestAReplayOfTheArchiveDoesNotReadTheDiskForEachEntry`. Before the fix, 4,103 entries took 24,737 reads.
