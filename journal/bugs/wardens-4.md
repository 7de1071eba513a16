# wardens-4: a report in another's name hid that a learner was dead and lacked a revocation

Partly fixed: a relay can still invent a report for a learner that heads no stripe, and any listed learner for any other while the log stands.

**Found by** a model tester of credentials and the feed.

**How it showed.** A learner with no row reported a size of 1,000,000 for a dead one. `tally status` called that one current, and left it out of `lack_trust`.

**Cause.** A node took a report for any listed name from any caller.

**Fix.** A caller with no row reports only for itself. While the log moves, only a learner with children may report for another, and not for a head, which reports to the voters itself.
Up to twenty relays are all heads. While the log stands, any listed learner may: reports then take any way, and one that is dropped could let `tally resume` pass over a learner that is ahead.

**What is left.** Reports are not signed. Signing them needs a new message that earlier nodes cannot read, and a signature to check for each learner each second, which is too much machinery for a wrong line in status.

**Test.** `TestOnlyARelayReportsInAnothersName` in `internal/feed/mesh`. `TestARelayCannotInventItsChildsReport` is expected to fail.

**Cost.** A head that no voter hears, and that none can call, is now `away` even if a relay hears it.
