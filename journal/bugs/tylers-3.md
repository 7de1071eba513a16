# tylers-3: a disk from amid a change waited for the retired notary

**Found by** a model tester of the fixes of drills-4 and forks-13. No release had it.

**How it showed.** A voter that was restored from such an image never rejoined.

**Cause.** Its folder named the former notary, and nothing ended that but its own next key.

**Fix.** A voter also leaves its former notary once its own log or a peer's lists the appointment.

**Test.** `TestADiskFromAmidAChangeRejoinsOnceTheOldNotaryIsGone` in `internal/ops/operator`.

**Cost.** None.
