# locksmiths-7: a key of a retired root came back by renewing itself

- **Found by** a model tester of [the list of keys](../listed-keys.md), before its release.
- **How it showed.** An admin that a rotation had shut out was back after `credentials refresh`.
- **Cause.** Any listed key could renew, whatever its CA, and the root's keys are now all listed.
- **Fix.** A retired root's key is renewed only if a voter had renewed it before.
- **Test.** `TestAListedKeyOfARetiredRootIsNotRenewed` in `internal/credentials/enrolment`.
- **Cost.** None.
