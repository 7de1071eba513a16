# design-1: a restart with another build rewrote proved results

- **Found by** a model tester of the design.
- **How it showed.** Voters were restarted with a mend that also refused an earlier command. An entry that was proved "booked" was then proved "refused", with no alarm.
- **Cause.** A replay hashed its first checkpoint and passed over the rest, and a hash that counts was ignored unless the node had its own. So the voters compared themselves with nothing, and then agreed with each other.
- **Fix.** A replay first finds the newest hash that counts, hashes there, and rewrites no earlier result unless that matches (`replay.go`). A node that catches up must match the hash that counts at its first barrier, or a later one (`continuity.go`). Until then it answers no read, and only seconds claims. Forbidding all its claims would deadlock with one other voter up; seconding cannot make two wrong states agree, since neither goes first. If no later hash comes, it replays again. Hashing every checkpoint was rejected as too slow.
- **Test.** `TestVotersThatRestartWithAWrongBuildKeepTheProvedResults` and `TestNewVotersWithAnotherStateClaimNothing` in `internal/replica`.
- **Cost.** After catching up, reads wait for the next hash, about a second. A start reads the end of its log twice, and an outvoted voter whose results were wrong replays twice. Not measured.
