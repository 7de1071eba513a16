# guards-3: an earlier credential file made a healthy notary refuse its voter

**Found by** a model tester of roles and credentials.

**How it showed.** Two notaries were given back a revoked, earlier `credential.pem`. They kept their valid certificates, and refused their voters, so nothing was saved.

**Cause.** As in [guards-1](guards-1.md): the revocation was the ignored file's.

**Fix.** As there.

**Test.** `TestAHolderIsRevokedByTheCertificateInUseWhateverItsFilesHold` in `internal/credentials/pki`.

**Cost.** None.
