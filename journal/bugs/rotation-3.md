# rotation-3: a rotation locks out a user whom only a lost copy of the folder knew to be renewed

Open: `finish` cannot know of the renewal.

- **Found by** a model that was fixing [badges-5](badges-5.md), by reading. The test then showed it on real processes.
- **How it shows.** `finish` exits with 0, and the renewed credential no longer works. `issue --same-holder` gives her another.
- **Cause.** The renewal was made while the log was unreachable, and nobody ran the `publish` that it asked for. Neither the log nor the surviving folder has a trace of it.
- **Why it stays.** Only a refusal to renew without the log would prevent it. That is how an expired admin gets back in, and how a root key on a host with no network is used.
- **Test.** `TestARotationWaitsForARenewalThatALostCopyOfTheFolderNeverLogged` in `internal/node/enrolment` is expected to fail.
