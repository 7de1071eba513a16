# masons-2: an archive that was just moved was lost in a power cut

**Found by** a model tester.

**How it showed.** A folder archive was moved to another volume, the nodes started on it, and the power failed 15 s after the move. Its packs were empty, and what had been pruned was gone.

**Cause.** A start synced the data folder, and not the archive.

**Fix.** A node syncs the file system of a folder archive when it first finds its label, and again after an outage (`Archive.Adopt`).

**What is left.** Readiness does not wait for that sync, since a node must start while its archive hangs. Nothing covers the time before the start, or a copy made on a file server. In the first case no process of Tally's runs between the `mv` and the power cut. In the second the bytes wait in another host's cache, and Linux's NFS client asks the server to commit only what it wrote itself; that is by reading, and was not tried. Nor can a node keep the move from losing the bytes: it is stopped or elsewhere, whoever may move the files may delete them, and it has pruned its own copy by design.

**An attempt.** Since no process runs, only the files themselves could protect the bytes. An archive was given the attribute for synchronous writes (`chattr +S`), made read-only, and moved to another file system by GNU `mv` 9.1 as root, under `strace`.
`mv` opened the copies without `O_SYNC`, made no sync of any kind, carried no attribute over, and removed the originals. The immutable attribute would stop it, but takes a capability that nodes do not have, and no file server offers it. That was not tried.

**Why no system could do better.** Take any system that may prune what is durable in the archive. Stop its processes. Somebody copies the archive, deletes the original, and the power fails. The system took no step in between, and no medium has the bytes. That is "every copy is gone".
Running processes do not help: they have not been told the new place, and the cut can come before their next step. Waiting for the sync before readiness changes nothing, since the original is gone by then. A command that moves the archive would be safe, but so is the manual's `sync`, and neither stops an `mv`.
A model that tried to refute the first argument found it to stand for `mv` itself. Another found this one to [stand only for a user who overrides permissions](../limits.md#later-arguments). A third [found no rule either](../limits.md#the-last-four-arguments), so it is a stated limit.

**The command.** `tally archive move` is the way that loses nothing. It copies all, reads each object back from the medium, and labels the new place last. Then it leaves a note in the old place, takes its label, and deletes each object just after reading its copy again.
Writing it showed three ways in which "the copy reads back" is true of no copy at all: one folder under two names, a link to a folder of packs, and a new place inside the old. A random mark finds the first, a comparison of the two files the second, and only the known kinds of object are touched.
Voters that save to both places seal one size under different certificates, so a seal that differs counts if it is sound. Any other object that differs stays in both places. Its tests are in `internal/storage/archive/move_test.go`, and `TestARunningClusterMovesItsArchive`.

**Test.** `TestAnArchiveThatWasJustCopiedIsMadeDurable` in `internal/retention`. An expected failure showed the first case on a loop device. It was deleted, since none of Tally's code runs between its copy and its power cut.

**Cost.** One `syncfs` at each start. Not measured.
