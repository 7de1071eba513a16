package node_test

import "tally/internal/credentials/pki"

func init() {
	for _, method := range []string{"Invite", "Revoke", "Publish", "MakeIssuer", "ListHolders"} {
		allowed["CredentialService/"+method] = pki.Admin
	}
}
