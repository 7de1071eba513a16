package enrol

import (
	"errors"
	"fmt"

	"tally/internal/credentials/pki"
	"tally/verify"
)

// The purposes for which the root key signs.
const (
	KeysPurpose       = "tally keys 1"
	InvitationPurpose = "tally invitation 1"
)

// Keys is the root's word that it has certified these.
type Keys struct {
	Claims []Claim `json:"claims"`
	// First says that the operator has approved them as the first list, beside the keys that the log has.
	First bool `json:"first,omitempty"`
	// More says that a further call has the rest.
	More bool `json:"more,omitempty"`
}

// Invitation is what the root signs to allow one. The tenure keeps it from being used again after a revocation.
func Invitation(id pki.Identity, token []byte, tenure pki.Tenure) []byte {
	return fmt.Appendf(nil, "%s\x00%x\x00%d", id, token, tenure)
}

// ErrTakesRoot marks an invitation that no admin can make alone.
var ErrTakesRoot = errors.New("takes the root key")

// ErrUsedName marks the refusals of [UsedName].
var ErrUsedName = errors.New("had a credential before")

// UsedName is the refusal of a name that has had a holder, to a client.
func UsedName(name string) error {
	return fmt.Errorf("%s %w, and a new one would own that holder's accounts and read their commands; "+
		"choose another name, or add --same-holder if it is for the same user", name, ErrUsedName)
}

// CheckRoles refuses a role that the nodes of an earlier release cannot read, until the rules in force have it.
func CheckRoles(id pki.Identity, rules uint64) error {
	if id.Roles.Has(pki.Viewer) && rules < verify.SixthRules {
		return fmt.Errorf("%s: a viewer needs rules 6, and no voter has said that those are in force; first run: tally upgrade finish", id.Name)
	}
	return nil
}

// CheckLabel refuses a name that the nodes of an earlier release cannot read, until the log lists its keys.
func CheckLabel(name string, listing bool) error {
	if !listing && verify.Owner(name) != name {
		return fmt.Errorf("%s: a name with a + needs rules 5; first run: tally upgrade finish", name)
	}
	return nil
}
