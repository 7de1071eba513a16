# wardens-6: two copies of the operator's folder issued one client's name at once

- **Found by** a model tester of credentials and the feed.
- **How it showed.** Two overlapping runs of `credentials issue` both exited 0, and the second holder emptied the first one's account.
- **Cause.** A reservation had no owner, so another copy's passed for a resend.
- **Fix.** It names the copy by a hash of its host name and path. Another copy is refused.
- **Test.** `TestANameThatOneCopyOfTheFolderHasReservedIsRefusedToAnother` in `internal/credentials/enrolment`. The tester's script passes.
- **It came back** before the upgrade is finished, when [the list of keys](../listed-keys.md) replaced reservations and that test was deleted. A model reviewer suspected it. Names are reserved again until the log lists keys.
  The test is back under rules 4, and `TestOfTwoCopiesOfTheFolderThatIssueANameAtOnceOneSucceeds` races two copies under both rules. Under rules 4 both were seen to fail without the fix and pass with it.
- **Cost.** The new field `reserver`, in the request and in the holder's row. Voters of earlier releases ignore it, and so keep the fault. Two hosts with one name and path count as one copy.
  An `issue` that failed after its reservation takes `--same-holder` once the folder has moved.
