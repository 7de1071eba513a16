# world-1: data folders that had just been moved lost entries in a power cut

**Found by** a model tester of file systems and service managers, on e0dc65d7.

**How it showed.** Each voter's folder was moved with `mv`, and the power failed within 30 s. Up to 193 of 200 confirmed payments were whole on no voter, and the signing keys were empty.

**Cause.** A start took what it could read for durable, and synced only the log's end.

**Fix.** `disk.SyncTree` syncs every file and folder. The store calls it before it changes or vouches for anything, in a node or a tool, and so does a notary's registry.

**Test.** `TestAFolderThatWasJustMovedOutlastsAPowerCut` and `TestARegistryThatWasJustMovedOutlastsAPowerCut`, which failed before.

**Cost.** One sync for each file at each start, so that part of a start grows with a log that is not pruned. A loop that opens and syncs 1,000 clean files, as 64 GiB of log has, took 0.5 s on a busy host's ext4. `syncfs` would be one call, but waits for other programs' writes.
