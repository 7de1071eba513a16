# K21: what a stolen key or a false admin could do

- **Found by** a model tester of the known issues, from the docs. A model tester of the fixes to credentials read in the code that an invitation outlived its admin.
- **How it showed.** A stolen key survived a renewal. A stolen issuing key could pose as a node to clients. Any admin could invite any role, and its tokens outlived it.
- **Cause.** A renewal kept the key, clients took a voter's signature for a listing, and an invitation needed only an admin and did not name it.
- **Fix.** With [the list of keys](../listed-keys.md), a renewal has a new key, whose first use ends the old one. A client wants a proof that a voter-issued server is listed. Inviting an admin, a voter or a used name takes the root key, and an invitation ends with its admin.
- **Test.** `TestARenewalReplacesTheKeyAndDeniesNoCommand`, `TestAnAdminAloneInvitesNobodyWhoHasPowerOrAccounts` and `TestAnInvitationEndsWithTheRevocationOfItsAdmin` in `internal/credentials/enrolment`.
- **Cost.** A copy of a user's folder on another host stops working at a renewal. A node's key changes only by an operator's act ([locksmiths-3](locksmiths-3.md)). A read-only folder keeps its key.
