# stress-4: a logged doubt outlasted its cause on full disks

**Found by** a model tester of full disks, slow disks and long links.

**How it showed.** An object was missing until the disks were full. Putting it back freed nothing.

**Cause.** The doubt cleared only through the log, which the full disks had stopped.

**Fix.** A node that keeps the archive goes by its own checks alone. That is safe since it [compares what it drops](storage-3.md).

**Test.** `TestAKeepersOwnCheckOverridesALoggedDoubt` in `internal/storage/store`.

**Cost.** A voter prunes what it has compared until it has seen another's loss itself.
