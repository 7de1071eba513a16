# access-4: a thief of the root key stayed admin after the rotation

- **Found by** a model tester of the front door (API, credentials and enrolment).
- **How it showed.** A second key for `admin`, used once during the rotation, outlived it and showed in no list.
- **Cause.** Any certificate of the root got its key listed, listed keys outlive rotations, and `holders` showed one key for each name.
- **Fix.** A listed key records its root. `finish` revokes those of the old root that the folder has no record of, by serial number and fingerprint, and looks again once the root is retired. It refuses if one is a node's or the caller's own. `holders` shows every key.
- **Test.** `TestARotationRevokesAKeyThatACopyOfTheRootHasMade` in `internal/credentials/enrolment`.
- **Cost.** One more field in a holder's row and in `authority.json`, which 9bca2f6 ignores. A key that a voter of 9bca2f6 listed has no root, so its start says which issued it (`TestAKeyThatAnEarlierReleaseListedIsTracedToItsRoot`). After the first rotation, one that is dated before the old root looks like an honest key of an earlier root, so it is shown and not revoked ([rotation-2](rotation-2.md)).
