# world-2: under systemd no voter could restart while the archive's file server was down

**Found by** a model tester, with the shipped units.

**How it showed.** With a dead mount each start failed with `226/NAMESPACE`, and with a hung one it never ended.

**Cause.** systemd looks at every path in `ReadWritePaths=` before it runs the program.

**Fix.** The units name no archive, and use `ProtectSystem=full`.

**Test.** `TestNoUnitNamesTheArchivesFolder` in `deploy`, which only reads the units. The tester's script has not been run on the fix, for want of cgroup2.

**Cost.** A node may write wherever its user may, outside `/usr`, `/boot`, `/etc` and the homes.
