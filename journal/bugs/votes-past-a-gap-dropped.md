# votes-past-a-gap-dropped: `successor found` dropped votes that its sources could have joined up

- **Found by** a model tester of the operator's tools at 02f908de (operators-3, operators-4, operators-8).
- **How it showed.** The survivor had voted past a gap in each case.
  - The archive held the whole gap, and `found` still asked to give up all later entries.
  - The survivor had just installed a snapshot. `found` exited 0, and dropped about 200 receipts.
  - The learner that filled the gap lacked old ids. `found` asked to give up one entry, and dropped 50 more.
- **Cause.** The journal was replayed at the founding, from the source's last certificate and with the source's ids. The archive has no ordering state to start from, the fence did not read the journal of a log with no block, and a failed replay owed just one entry.
- **Fix.** The fence replays the journal from the end of each bridge, which has the ordering state and the gap's ids. After a snapshot the archive gives the earlier ids. The stretches are then like any others, and any source can lead up to them.
  If the fence cannot get the ids, the founding tries another survivor's. If that fails too, it owes all up to the last vote, counting each resend as an entry. A bare snapshot is owed as well.
- **The same mistake elsewhere.** A voter that lacked its ids after a snapshot had its votes left out with only a warning, and `--from` gave no ids from before a learner's snapshot. Both now use the archive.
- **Format.** Fence files have version 3. `found` still takes version 2, unless such a file may have left votes out.
- **Test.** `gap_test.go` in `internal/ops/successor`, on a pinned cluster of 02f908de whose survivor has two bridges.
