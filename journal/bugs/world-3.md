# world-3: a power cut just after an install left no node able to start

**Found by** a model tester of file systems and service managers, on e0dc65d7.

**How it showed.** Ten seconds after the folders were copied, a power cut left `node.json`, `genesis.json`, `credential.pem` and `ca.pem` empty on all six hosts.

**Cause.** Nobody synced them.

**Fix.** A node syncs these files, its data folder's name and its own program before it listens, with the folders and links that lead to them (`atomicfile.Settle`). It cannot know its systemd unit, so the install steps sync that.

**Test.** `TestSettingsThatWereJustCopiedAreDurableBeforeANodeAnswers` in `internal/node`, which failed before. It asks the kernel for dirty pages, and skips where that cannot tell.

**Cost.** About a dozen syncs at each start.
