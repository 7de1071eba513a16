# K21: what a stolen key or a false admin can do

Partly fixed: an invitation now ends with its admin's revocation. A renewal still keeps the key, a thief of an issuing key can pose as a node to clients, and an admin can invite any role.

- **Found by** a model tester of the known issues, from the docs. A model tester of the fixes to credentials read in the code that an invitation outlived its admin.
- **How it showed.** A token that an admin had made before its revocation still joined, with any role.
- **Cause.** The invitation's row did not say who had made it.
- **Fix.** It names that admin's certificate until it is used. A join is refused if that is revoked, in the log or by `ca.pem`, and the name can be invited again.
- **Test.** `TestAnInvitationEndsWithTheRevocationOfItsAdmin` in `internal/node/enrolment`.
- **Cost.** One field in the row, which a voter of 9bca2f6 neither writes nor checks.
- **Why the rest takes a new design.** A thief signs a renewal as well as the owner, so a new key would go to whoever asks first, and would lock out read-only folders and copies.
  A client that demanded a proved listing of every server could not reach one while no node can prove it. An admin that may not invite some roles needs a role above it.
