# operator-6: a rotation before `upgrade finish` left `credential_unusable` for good

- **Found by** a model tester of the operator's tools.
- **How it showed.** Every node said that the current `ca.pem` lacked a revocation.
- **Cause.** The old CA's revoked serial numbers went with its records.
- **Fix.** They move to the list of the new CA.
- **Test.** `TestARevokedSerialNumberOutlastsItsCA` in `internal/credentials/pki`.
- **Cost.** The list never shrinks.
