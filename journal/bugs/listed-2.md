# listed-2: a key from a copy of the root ended a user's own

- **Found by** a model reviewer, in a test that had been given a new step of the operator.
- **How it showed.** A copy of the operator's folder renewed alice without telling the log. That key's use ended hers, so the rotation that revoked it refused, or left her locked out.
- **Cause.** Every key from the root replaced its name's earlier ones, though the real folder publishes each user's renewal where the voters issue.
- **Fix.** There, a user's key that no admin has published is listed beside hers, and ends only its own earlier forms. Publishing it lets it replace hers.
  A node's or an admin's key still replaces at once, since those are renewed while the log is stopped. `rotate-ca finish` then refuses, and names the holder.
- **Test.** `TestARotationRevokesAKeyThatACopyOfTheRootHasMade` in `internal/credentials/enrolment` again demands that she works with no step, and now waits until the other key has had its effect. It was seen to fail without the fix and pass with it.
  `TestAUsersKeyFromAnOldCopyOfTheFolderEndsHerLastOnceItIsPublished` covers the other half.
- **Cost.** A renewal whose publishing failed ends the old key only after `tally credentials publish`, which the command asks for.
