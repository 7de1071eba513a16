# wardrobes-6: `resume` calls the seal of a successor that was given up "tampered with"

Open: no fix was tried.

- **Found by** a model tester of the fixes in successors. It is older than those.
- **How it shows.** A first successor seals carried entries, and is lost. The second is founded with `--give-up`, and `resume` exits 4 until that seal is moved away. Nothing is lost by that.
- **Cause.** By reading, the second genesis drops the era that certified the seal, and gives its epoch to another membership.
- **Test.** `wardrobes-6.py` in `internal/testing/knownbugs/testdata` is expected to fail.
