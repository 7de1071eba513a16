# badges-1: `rotate-ca finish` locked out a holder that had enrolled and then got a new key from the folder

- **Found by** a model tester of the fixes to credentials.
- **How it showed.** `finish` exited with 0. An idle user's folder no longer loaded, and a voter that was away never linked again.
- **Cause.** Any listed key of a name excused its newest certificate from the old root.
- **Fix.** That certificate is excused only if the log lists its own key. Otherwise `finish` refuses and names the holder.
- **Test.** `TestARotationWaitsForTheNewKeyOfANameThatOnceEnrolled` in `internal/credentials/enrolment`.
- **Cost.** A renewal from the old root that was never handed over holds up `finish` until the name is renewed again, or that serial number is revoked.
- **Reproducer.** Its case of a voter demanded that `finish --force` pass. It was rerun from a copy that also takes a refusal which names the voter, and then demands that `finish` pass once it is back.
