# vergers-3: a successor refuses the online renewal of a key that only lost entries listed

Open.

- **Found by** a model tester of credentials. The fifth release has it too.
- **How it shows.** A successor was founded on a backup from before `renew --all` or `upgrade finish`, and the CA had been rotated since. It refused its admin, its users and its own source, and did not start.
- **Cause.** A voter's certificate counts only if it descends from a listed key. The inherited row lacks that ancestor, the holder no longer has the root's certificate for it, and the folder drops its record when the root is retired.
- **What was tried.** Only a way round, which worked: a new admin, and `issue --same-holder` for the source. A fix would keep retired records in the folder, and give them to the successor's voters before their log runs. There was no time to build that.
- **Test.** `TestASuccessorTakesTheRenewalOfAKeyThatOnlyLostEntriesListed` in `internal/ops/successor` is expected to fail.
