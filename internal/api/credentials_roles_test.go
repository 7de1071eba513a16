package api_test

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/internal/credentials/pki"
)

func init() {
	for _, method := range []protoreflect.Name{"Invite", "Revoke", "Publish", "MakeIssuer", "ListHolders"} {
		allowed[method] = pki.Admin
	}
}
