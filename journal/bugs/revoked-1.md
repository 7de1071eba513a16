# revoked-1: a command that a voter took before a revocation was booked after it

Partly fixed: a model tester showed (locksmiths-8) that the command is still booked if the name is issued again before that voter returns.
An entry would have to name its key, which takes a new format. `TestARevokedKeysCommandIsDeniedThoughItsNameHasANewKey` is expected to fail.

- **Found by** a model that was fixing [access-2](access-2.md), by reading.
- **How it showed.** A voter took her command while its peers were down, and was paused. They returned and logged her revocation. The voter went on, and her account was opened.
- **Cause.** The sender was checked as a command entered a voter's lane, and lanes are ordered later.
- **Fix.** With [the list of keys](../listed-keys.md), applying denies a command whose sender has no listed key. The entry is still logged, since others may hold its batch. An entry names no key, so one is booked if its name has another key by then.
- **Test.** `TestACommandThatIsLoggedAfterItsSendersRevocationIsDenied` in `internal/node/enrolment`.
- **Cost.** Rules 5, and a lookup by name for each command.
