# masons-2: an archive that was just moved was lost in a power cut

**Found by** a model tester.

**How it showed.** A folder archive was moved to another volume, the nodes started on it, and the power failed 15 s after the move. Its packs were empty, and what had been pruned was gone.

**Cause.** A start synced the data folder, and not the archive.

**Fix.** A node syncs the file system of a folder archive when it first finds its label, and again after an outage (`Archive.Adopt`).

**What is left.** Readiness does not wait for that sync, since a node must start while its archive hangs. Nothing covers the time before the start, or a copy made on a file server. In the first case no process of Tally's runs between the `mv` and the power cut. In the second the bytes wait in another host's cache, and Linux's NFS client asks the server to commit only what it wrote itself; that is by reading, and was not tried. Nor can a node keep the move from losing the bytes: it is stopped or elsewhere, whoever may move the files may delete them, and it has pruned its own copy by design. Nobody has yet tried to refute this, so it stays a known issue.

**Test.** `TestAnArchiveThatWasJustCopiedIsMadeDurable` in `internal/retention`. `TestAnArchiveThatWasJustMovedOutlastsAPowerCutBeforeAnyNodeUsesIt` shows the first case on a loop device, and is expected to fail.

**Cost.** One `syncfs` at each start. Not measured.
