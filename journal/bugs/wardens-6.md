# wardens-6: two copies of the operator's folder issued one client's name at once

- **Found by** a model tester of credentials and the feed.
- **How it showed.** Two overlapping runs of `credentials issue` both exited 0, and the second holder emptied the first one's account.
- **Cause.** A reservation had no owner, so another copy's passed for a resend.
- **Fix.** It names the copy by a hash of its host name and path. Another copy is refused.
- **Test.** `TestANameThatOneCopyOfTheFolderHasReservedIsRefusedToAnother` in `internal/node/enrolment`. The tester's script passes.
- **Cost.** The new field `reserver`, in the request and in the holder's row. Voters of earlier releases ignore it, and so keep the fault. Two hosts with one name and path count as one copy.
  An `issue` that failed after its reservation takes `--same-holder` once the folder has moved.
