# world-2: under systemd no voter could restart while the archive's file server was down

**Found by** a model tester, with the shipped units.

**How it showed.** With a dead mount each start failed with `226/NAMESPACE`, and with a hung one it never ended.

**Cause.** systemd looks at every path in `ReadWritePaths=` before it runs the program.

**Fix.** The units name no archive, and use `ProtectSystem=full`.

**Test.** `TestNoUnitNamesTheArchivesFolder` in `deploy`, which only reads the units. A real systemd needs root, cgroup2 and FUSE, so CI runs none.

The tester's script was run under one, once for each case. With these units the voters came back, whether the file server was killed or hung. With those of e0dc65d7 nothing was saved for 45 s in both cases.
It ran as a copy whose files of payments differ in their amounts, since `tally bulk` now refuses a file that repeats another. A host's boot with the server down was not tried.

**Cost.** A node may write wherever its user may, outside `/usr`, `/boot`, `/etc` and the homes.
