# wardrobes-6: `resume` calls the seal of a successor that was given up "tampered with"

- **Found by** a model tester of the fixes in successors. It is older than those.
- **How it shows.** A first successor seals carried entries, and is lost. The second is founded with `--give-up`, and `resume` exits 4 until that seal is moved away. Nothing is lost by that.
- **Cause.** By reading, the second genesis drops the era that certified the seal, and gives its epoch to another membership.
- **Fix.** The refusal now names its true cause: another cluster has sealed the archive. The seal must still be moved away, since the second genesis cannot tell a successor that was given up from one that still runs. The tester's script now ends at that refusal.
- **Test.** `TestTheSealOfASuccessorThatWasGivenUpIsNotCalledDamaged` in `internal/storage/archive`.
