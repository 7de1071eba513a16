# ci-1: a test wrote to bytes that it had given to the client

Fixed. The fault was the test's.

- **Found by** a model tester, after CI had failed 30 of the client's tests at once. That this race caused those failures is inferred: Go fails every test that runs while a race is reported.
- **How it showed.** With each write to a socket delayed by up to 200 ms, `TestBytesThatChangeAfterSubmitAreNeverSaved` raced in 3 of 10 runs.
- **Cause.** It put the command's true bytes back in place after the outcome. `SubmitAsync` keeps those bytes, and may still be writing them to a second voter.
- **Fix.** The second try gets a slice of its own, with the same assertions.
- **Cost.** None.
