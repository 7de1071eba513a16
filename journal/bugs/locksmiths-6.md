# locksmiths-6: after an upgrade, an old copy of the operator's folder could renew its way into another's name

- **Found by** a model tester of [the list of keys](../listed-keys.md), before its release.
- **How it showed.** A second `alice`, issued under e0dc65d7, was rightly unlisted. Her renewal emptied the true one's account.
- **Cause.** The renewal of a record with no tenure got the tenure of `--same-holder`.
- **Fix.** It gets one that counts only beside a listed key of the same start. Publishing revokes such a record if the name has another holder.
- **Test.** `TestRenewingAnEarlierReleasesKeyGivesNobodyAnothersName` in `internal/credentials/enrolment`.
- **Cost.** A short renewal of such a record needs the log.
