# A release took a cached run for a copy, and runs that vanished from the archive stayed away

- **Found by** a model tester, by reading and under `strace`.
- **How it showed.** A run that had rotted on the archive's medium counted as a copy while this host had it cached. Runs that were deleted there came back only at a restart, or within a week.
- **Cause.** Runs were read and compared without `bucket.FromMedium`, and nothing listed them.
- **Fix.** Both read the medium. Voters list the archive's runs every five seconds, or five minutes on a server, and more rarely beyond a thousand runs. They save again what is missing, or raise `runs_unsaved`.
- **Not chosen.** To stop pruning meanwhile. A prune deletes no run, and has just read back the entries from which one can be made again.
- **Tests.** `TestARunInAnArchivesCacheIsNoCopy` and `TestAuditsAndBackupsCoverRunsAndRoots`.
