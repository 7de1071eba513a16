# badges-2: `rotate-ca finish` locked out a user whose folder is read-only

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** One use after `begin` counted as her renewal. After `finish` every command failed with "bad certificate".
- **Cause.** The voter listed her key, and the client dropped the certificate that it could not write. If only `credential.pem` was read-only, `ca.pem` moved on, and the folder no longer loaded.
- **Fix.** A renewal that cannot be written is used from memory, and `Keep` tries the file again. Each later process renews the listed key for itself. Where the voters issue, a user's certificate from a retired root still loads, so that it can ask. That also covers a renewal that fails after the new trust is written.
- **Test.** `TestAUserWithAReadOnlyFolderGetsThroughARotation` and `TestAUserWithAReadOnlyCredentialGetsThroughARotation` in `internal/credentials/enrolment`.
- **Cost.** Such a process asks for a renewal at each start; not measured. A user whose retired key is not listed is now refused by the nodes, and not as the folder loads.
