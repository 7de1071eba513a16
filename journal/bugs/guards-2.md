# guards-2: a power cut just after the voters had renewed stopped the log

**Found by** a model tester of roles and credentials.

**How it showed.** The power failed within a second of the first renewals after `rotate-ca begin`. Notaries then refused their voters, and `tally resume` exited 3.

**Cause.** A voter gave up the root's certificate as soon as its key was logged. Whoever lacks that entry needs a proof, which takes a later state hash, and so votes.

**Fix.** A first renewal logs the key, waits until the issuing voter can prove the row, and only then logs and hands over the certificate. Meanwhile `rotate-ca finish` does not count the holder as renewed. A holder whose certificate no longer works does not wait.

**Test.** `TestAHolderKeepsTheRootsCertificateUntilItsRowCanBeProved` in `internal/credentials/enrolment`.

**Cost.** A key's first renewal takes one more entry, and waits for a state hash. If that takes over 5 s, the holder asks again.
