# searches-expired-on-a-slow-log: no referenced payment was booked while commits took 5 s

- **Found by** a model tester, on real processes (storage-3).
- **How it showed.** One voter was down, and each sync of a second took 3 s. A plain transfer was booked in 12 to 30 s, and one with a reference ended as unknown after 80 s.
- **Cause.** A search expired 5 s after its voter's applied view, which is one commit old, although no run was near leaving memory. Each expiry also stopped the lane.
- **Fix.** A run leaves memory only after a claim. From rules 7 on, the ordering state keeps the time of the last claim, and a search of all stored runs expires only if there has been one since its view.
- **Options.** A longer grace only moves the limit. The tester proposed the highest claimed number, but the ordering state of rules 6 lacks that, so no voter could give it a first value. A time can start at "now".
  It starts at the first search of the new kind, so all voters begin in one slot, and a successor needs nothing. That first search, and those made just before a claim, still get 5 s.
- **Test.** `TestASearchLastsUntilARunIsClaimed` and `TestASearchOutlastsASlowLogOnceEveryVoterKnowsTheRule`.
