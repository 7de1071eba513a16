# quorum-3: a running tail ended when the last voter that it began with was replaced

- **Found by** a model tester of the core.
- **How it showed.** `tally tail` and `follow` exited 3 beside three healthy voters.
- **Cause.** A reader with a list of nodes never used the membership's addresses.
- **Fix.** If the list names a voter that has left, the present ones are added. A read that fails first asks its nodes for handovers. A retired voter that never saw its own handover has none to give, so a list of it alone still fails.
- **Test.** `TestAReaderOfTheVotersFollowsThemToTheirSuccessors`.
- **Cost.** A read that no node can serve takes up to a second longer to fail.
