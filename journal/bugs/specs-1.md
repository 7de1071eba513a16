# specs-1: in a container, a moved disk passed for a reboot

**Found by** a model tester, who read the code against the specifications.

**How it showed.** Two volumes moved between containers with one fixed host name. `tally resume` asked nothing about the old hosts, whose marks later proved old copies.

**Cause.** With no machine id and no physical card, only the host name named the host.

**Fix.** With no card and no `/etc/tally-host-id`, the boot id is part of the host's name.

**Test.** `TestAnotherBootIsAnotherHostUnlessSomethingNamesTheMachine` in `internal/recovery/mark`.

**Cost.** Such voters need `--old-host-off` after a power cut, so the timer resumes them only if that file is mounted.
