# rotation-2: a later rotation keeps a thief's backdated key that an earlier release listed

Open: the log lacks what a fix needs.

- **Found by** a model that was fixing [access-4](access-4.md), by reading.
- **How it shows.** `rotate-ca finish` does not revoke the key, though `holders` shows it.
- **Cause.** A voter of 9bca2f6 did not log which root a key came from, so its start must say, and the thief chooses that.
- **Why it stays.** Dated before the old root, its row equals that of an honest holder who renewed online in the first rotation, and whose record left the folder with that root.
  To revoke all such keys would lock out every early holder, the nodes and the admin among them.
- **Test.** `TestABackdatedKeyThatAnEarlierReleaseListedIsTracedToTheSecondRoot` in `internal/node/enrolment` is expected to fail.
