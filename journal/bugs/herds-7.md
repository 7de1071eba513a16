# herds-7: a relay that is off for 6 to 9 s comes back `slow`

Open: no fix was built. It is what is left of [couriers-1](couriers-1.md).

- **Found by** a model tester of the core.
- **How it shows.** Among 96 learners, 12 of 16 relays that had been paused or off for 9 s were still `slow` 80 s later. After 3 s or 14 s none was. No answer was wrong.
- **Cause.** Children complain after 5 s. Only `away` ends the penalty, and where packets are dropped that takes 5 s of silence and a probe of 3 s.
- **Why it stays.** Calling a relay before it is made `slow` was tried for couriers-1, and failed `TestUnequalLinks`. To end a penalty that began in a silence would also free a relay whose narrow link had delayed its own reports.
  At most a quarter of the learners are demoted at a time, and the rest carry the log.
- **Test.** `TestARelayThatReturnsBeforeItIsAwayIsNotSlow` in `internal/feed/roster` is expected to fail.
