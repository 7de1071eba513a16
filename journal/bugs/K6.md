# K6: a voter that started before its volume was mounted was readmitted as wiped

Partly fixed: not if it cannot write beside its credential, has not yet run this build on that volume, or has settings that name another, empty folder. The last is also how a disk is replaced.
Nor is a wrong `--data` refused once the folder in the settings is gone, since the note of the last one lies there (marshals-2).

**Found by** a model, in an earlier review of the project's known issues.

**How it showed.** It got a new key on the bare mount point, and its true disk then counted as a loss.

**Cause.** All that said that there had been a volume was on that volume.

**Fix.** A voter whose data lies on another file system than its credential notes the mount point in `volume.json` beside the credential. It refuses to start there while nothing is mounted there.
A wiped or new volume is mounted, so it rejoins by itself as before. With the shipped units the settings lie on the volume, so a node never started without it.
It also refuses a `--data` with no signing key while the folder that it last used has one.

**Tests.** `TestAVolumeThatWasNotedMustBeMounted` in `internal/recovery/mark`, and `TestAMistypedDataFolderCostsAVoterNothing` in `internal/ops/operator`.

**Cost.** To go on without a volume that is gone for good, the operator deletes that file. To leave a readable folder by `--data`, it renames that.

**What is left** was looked at again, and nothing was written. A note beside the mark would pass the expected failure, but a reboot takes it, and that is when a volume is missing.
Only the log or the notary could keep it, and a volume that is gone for good would then need a new command.
