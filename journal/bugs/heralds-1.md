# heralds-1: a herd takes snapshots, though a busy learner holds every entry

Open: no fix was tried.

- **Found by** a model tester of the newest fixes of the feed.
- **How it shows.** Learners return together to voters that have pruned, and the one holder has a narrow uplink. At 4 Mbit/s, 15 of 24 set their logs aside for a snapshot, and so have a hole. With no limit none did. The archive has the entries, and no answer was wrong.
- **Cause.** By reading, a holder that says it is busy earns none of the 8 s of grace, and a snapshot goes on when entries come again. That does not explain 2 of 6 at 1 Mbit/s.
- **Why it stays.** If that word earned grace, one faulty learner could keep another from ever catching up. There was no time to test a bounded wait.
- **Test.** `TestALearnerWaitsForAHolderThatIsBusy` in `internal/feed/mesh` is expected to fail.
