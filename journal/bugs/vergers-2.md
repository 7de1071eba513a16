# vergers-2: a running Go client's old key outlived its renewal

- **Found by** a model tester of credentials, before the release.
- **How it showed.** A busy service got its new `credential.pem`, and 100 s later a copy of the old key still paid.
- **Cause.** As in [locksmiths-2](locksmiths-2.md): only a handshake counted as a use, and the client kept its connections.
- **Fix.** The client tells a voter of each certificate that it takes up, by the code that notaries use.
- **Test.** `TestTheOldKeyOfAClientThatRunsOnEndsWithItsRenewal` in `internal/credentials/enrolment`, seen to fail without the fix and pass with it. The tester's script passes once its payer is built with the new client.
- **Cost.** Its connections are made anew within half a minute, and it sends what was in flight again.
