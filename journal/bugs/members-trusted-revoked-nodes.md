# access-known18: the Java, Python and Node clients trusted revoked and unlisted nodes

- **Found by** a model tester.
- **How it showed.** 40 s after a voter's old key was revoked, its thief answered at that voter's address and read a Java program's payment.
- **Cause.** Those clients knew only the revocations in their folder, and took any certificate of a voter's issuing CA.
- **Fix.** They learn both from the log, with proofs, as [the design](../members-learn-keys.md) says.
- **Test.** `TestARunningClientLeavesANodeThatIsRevoked` and `TestAKeyFromAVotersIssuingCACountsOnlyIfTheLogListsIt` in `clients/conformance`.
