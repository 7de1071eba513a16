package verify

import "strings"

// Owner is the party that a credential acts for: "bank" for "bank+payroll", and the whole name if it has no "+".
// An entry's submitter is a credential's name. Accounts, references and batches belong to its owner.
//
// It follows from the name alone, so that a receipt shows whose command it was without a proof of anything else.
func Owner(name string) string {
	owner, _, _ := strings.Cut(name, "+")
	return owner
}
