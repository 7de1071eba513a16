# wardrobes-6: `resume` calls the seal of a successor that was given up "tampered with"

- **Found by** a model tester of the fixes in successors. It is older than those.
- **How it shows.** A first successor seals carried entries, and is lost. The second is founded with `--give-up`, and `resume` exits 4 until that seal is moved away. Nothing is lost by that.
- **Cause.** By reading, the second genesis drops the era that certified the seal, and gives its epoch to another membership.
- **Fix.** At first the refusal only named its true cause. But that seal bears the first founding's own certificate, which shows no running cluster. A successor now passes over such a seal, and seals those packs itself.
  Its epoch tells it from that of a later founding, which still stops the cluster that it has left behind. So does any seal that another successor's voters signed.
- **Test.** `TestTheSealOfAFoundingThatWasPassedOverStopsNoSuccessor` in `internal/storage/archive` was seen to fail without the fix.
- **Cost.** Such a seal no longer stops a successor that was given up and is resumed against the operator's own word. It did so only if the second had sealed a pack before it saved anything.
