# badges-2: `rotate-ca finish` locked out a user whose folder is read-only

Partly fixed: by reading, a folder that is writable but for a `credential.pem` from the root keeps the new CAs after `finish`, and then no longer loads.

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** One use after `begin` counted as her renewal. After `finish` every command failed with "bad certificate".
- **Cause.** The voter listed her key, and the client dropped the certificate that it could not write.
- **Fix.** A renewal that cannot be written is used from memory, and `Keep` tries the file again. Each later process renews the listed key for itself.
- **Test.** `TestAUserWithAReadOnlyFolderGetsThroughARotation` in `internal/node/enrolment`.
- **Cost.** Such a process asks for a renewal at each start; not measured.
