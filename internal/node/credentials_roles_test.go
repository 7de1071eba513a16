package node_test

import "tally/internal/net/pki"

func init() {
	for _, method := range []string{"Invite", "Revoke", "Publish", "MakeIssuer", "ListHolders"} {
		allowed["CredentialService/"+method] = pki.Admin
	}
}
