# sextons-6: a successor refused the admin and a notary

- **Found by** a model tester of successors.
- **How it showed.** Its survivor was down during `rotate-ca begin`. The successor could not be resumed.
- **Cause.** Both had renewed in the lost entries, so the successor's log did not list their certificates.
- **Fix.** A renewed certificate carries the old key's signature on the new key, and the two signatures before that, since one rotation was seen to need more than one. A key that descends so from a listed one is listed at its first use. An issuing key alone still makes none.
- **Test.** `TestASuccessorTakesTheKeysWhoseRenewalsItHasLost` in `internal/ops/successor`. The tester's script passes.
- **Cost.** Under 1 KB in a renewed certificate. It takes rules 5.
