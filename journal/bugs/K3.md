# K3: damage in the last second before a power cut passed for a torn tail

**Found by** a model, in an earlier review of the project's known issues.

**How it showed.** A synced record was cut off with no alarm and no copy kept, and the voter's disk counted as current.

**Cause.** The head was synced once a second, so after a power cut nothing told the two apart.

**Fix.** The head is synced after each sync of the log, before that counts. One sync cannot do: a record that was torn and one that was damaged later can have the same bytes.
A start in another boot also sets aside whatever it cuts off, if there is room, since an earlier release may have written the head.

**Test.** `TestDamageToTheLastSyncedRecordsBeforeAPowerCutIsNoticed` and `TestWhatIsCutOffAfterAPowerCutIsKept` in `internal/storage/store`.

**Cost.** A voter's sync is two syncs, so a slow disk delays it twice as much. Old and new in turn, three voters on one disk and four cores of a busy VM, `tally bench --rate 4000 --size 1000` for 5 s:
p50 3.3, 3.7 and 3.5 ms became 3.9, 5.0 and 4.4, and p99 7.9, 7.9 and 7.4 ms became 7.9, 33.6 and 10.7. The lab's figures were not measured again.
A copy of one file, up to 64 MiB, after a power cut that tore the log. The boot lies in the head's padding, which older builds ignore.
