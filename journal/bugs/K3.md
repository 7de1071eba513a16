# K3: damage in the last second before a power cut was cut off with no copy kept

Partly fixed: the bytes are kept, but such damage still passes for a torn tail, with no alarm.

**Found by** a model, in an earlier review of the project's known issues.

**How it showed.** It passed for a torn tail.

**Cause.** The head is synced once a second, so after a power cut nothing tells the two apart.

**Fix.** The head names its boot. A start in another boot sets aside whatever it cuts off, if there is room.

**Test.** `TestWhatIsCutOffAfterAPowerCutIsKept` in `internal/storage/store`.

**Cost.** A copy of one file, up to 64 MiB, after a power cut that tore the log. The boot lies in the head's padding, which older builds ignore.
