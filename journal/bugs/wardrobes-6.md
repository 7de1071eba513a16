# wardrobes-6: `resume` calls the seal of a successor that was given up "tampered with"

- **Found by** a model tester of the fixes in successors. It is older than those.
- **How it shows.** A first successor seals carried entries, and is lost. The second is founded with `--give-up`, and `resume` exits 4 until that seal is moved away. Nothing is lost by that.
- **Cause.** The first successor's voters signed that seal. The second ends before their first entry, so its genesis cannot list them, and took them for a cluster that had left it behind.
- **Fix.** At first the refusal only named its true cause. Now such a genesis marks, in its nonce, the parent that it has given up. Its nodes pass over that one's seals, and seal those packs themselves. Any other cluster's seal still stops them.
  They also pass over a seal that only an earlier founding signed. That was tried first, on a wrong reading of the cause, and the tester's script still failed with it alone.
- **Test.** `TestTheSealOfASuccessorThatWasGivenUpIsNotCalledDamaged` in `internal/storage/archive` has a genesis with the mark and one without. `TestTheSealOfAFoundingThatWasPassedOverStopsNoSuccessor` was seen to fail without its part. The tester's script failed without the mark, and passes with it.
- **Cost.** Three of such a nonce's random bytes. A founding's seal no longer stops a successor that was given up, and is resumed against the operator's own word.
