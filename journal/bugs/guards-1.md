# guards-1: a revoked notary answered again, and the log forked

**Found by** a model tester of roles and credentials.

**How it showed.** Two replaced and revoked notaries answered again once one of their PEM files could not be read. They vouched for old disks, which gave a second history.

**Cause.** A notary took the last problem with its files for its standing, and any other problem replaced the revocation. It also served before it had asked for revocations.

**Fix.** `pki.Status.Revoked` holds the certificate in use against the trust in force. The notary, the alarm and a retired voter's search all use it. A notary that starts refuses until it has asked every voter that it knows.

**Test.** `TestAHolderIsRevokedByTheCertificateInUseWhateverItsFilesHold` in `internal/credentials/pki`.

**Cost.** A notary that starts while a voter's host drops packets answers up to 1.5 s later.
