# herd-11: the roster changed just as a herd returned

- **Found by** `quiet-herd.json`. Within 4 s of the release, 16 relays were demoted, in a roster that the learners were 15 s from reading.
- **Cause.** The roster stands while most learners are silent, or say that they are far behind. We infer that their first reports had waited in sockets since the outage began, and so showed no lag.
- **Fix.** For 3 s after its silence, a learner counts as far behind.
- **Test.** `TestTheRosterWaitsForTheNewerReportsOfAHerdThatHasJustReturned` in `internal/feed/roster` fails without the fix.
- **Cost.** After an outage of most learners, a bad relay stays for 3 s longer.
