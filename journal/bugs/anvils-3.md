# anvils-3: with hundreds of memberships, the voters' questions crowded out `tally resume`

- **Found by** a model tester of the core. It came with the fix of [herds-3](herds-3.md).
- **How it showed.** After a power cut, with three voters and eight learners on four cores, `resume` took 25 to 28 s at 1,070 memberships, against 3 s before that fix, and timed out by default. That was one cluster.
  At 500 it took 52 s once, when a voter had 1.4 GiB, and 4 s on a rerun. The tester's script never went past its limit.
- **Cause.** While the log stood, each voter fetched and verified every handover from ten nodes every 0.7 s, and copied its history for each handover.
- **Fix.** The stranger's question names the newest epoch that the voter knows, and only later handovers come. It starts from the voter's own history, and copies that once for 128 handovers.
- **Test.** `TestAStrangerIsSentOnlyTheMembershipsThatItLacks` in `internal/credentials/enrolment` and `TestALongHistoryIsFollowedWithoutACopyForEachHandover` in `internal/credentials/enrol` fail without the fix.
  The script's `resume`, at 700 memberships, took 11 s before and 3 s after, in one run each.
- **Cost.** One more field in the request. A node of an earlier release ignores it and sends all, which the voter decodes but does not verify again.
