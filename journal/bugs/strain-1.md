# strain-1: read errors that passed made a node erase sound entries

**Found by** a model tester of disk faults, on e0dc65d7.

**How it showed.** Reads of a voter's log gave `EIO` for a second, and it wrote zeros over 45 to 115 KB of its log for each entry that was asked for, with no alarm. After one such spell on each voter, saved entries were gone.

**Cause.** The kernel must read a page to write part of it, so a repair zeroed each page that it could not read. It then wrote back one tile's entries, and nothing else that those pages held.

**Fix.** A repair writes only verified bytes. If that write fails with a read error, the page is left alone, and the bytes go to `log/*.standin`, which reads fall back on.
A search for other places that destroy or trust something after a failed read found these, each shown by a test and not on real processes:

| place | what it did | now |
|---|---|---|
| A bridge, at a start | Unreadable counted as missing, so the log was cut | The start fails |
| `cluster`, `volume.json` | Unreadable counted as no objection | The start fails |
| A voter's journal after damage | Its sound records were released, and so could be punched out or pruned | Its files are copied to `set-aside/` first. No tool replays them from there. |
| A notary's registry | `EIO` counted as lost data, which `tally notary reset` deletes | Both refuse |
| A notary's record | With its newest page spoilt, it gave the older value | A page with no sound sector is damage. A value that a torn write left is saved again. |
| Unmended damage | A restart forgot it, and the log counted as a copy | `log/unmended` lists it. If that file is unsound, only a whole scrub ends the doubt. |
| `EBADMSG`, `EUCLEAN` | Nothing was mended | They count as read errors |

One cut after a failed read stays: within one boot, a start drops an unreadable tail that lies past the synced position, since ext4 leaves one after a failed write. Nothing in it was acknowledged.

**Test.** `passing_test.go` in `internal/storage/store`, above all `TestReadErrorsThatPassChangeNoByte` and `TestEntriesOnAnUnreadablePageAreKeptBesideIt`. Also `TestAResetDuringAReadErrorDeletesNothing`, `TestALostPageNeverBringsAnOlderValueBack` and `TestANoteThatCannotBeReadVouchesForNoFolder`. Each failed before its fix. The stand-in was tested on a modelled bad page, and not on a real device.

**Cost.** A bad sector is no longer made writable by overwriting it, unless one repair covers its whole page. A notary also refuses to start when the spoilt page held the older value, since it cannot tell. A start after a loss needs room for the journal's files. Two new kinds of file, which e0dc65d7 ignores.
