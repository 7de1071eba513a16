package enrol

import (
	"slices"

	"tally/internal/credentials/pki"
	"tally/verify"
)

// Described is a name as the voters list it for an admin.
type Described interface {
	GetName() string
	GetRoles() []string
	GetState() string
}

// CheckOwner refuses a client's name with a label if its owner has had a credential, and no client acts for that owner now.
// The holders must include all of the owner's names.
func CheckOwner[H Described](name string, revoked pki.Revocations, holders []H) error {
	owner := verify.Owner(name)
	if owner == name {
		return nil
	}
	used := revoked.NameWasRevoked(owner)
	for _, holder := range holders {
		switch {
		case verify.Owner(holder.GetName()) != owner:
		case holder.GetState() == "revoked": // A revocation by serial number leaves no other trace of the name.
			used = true
		case holder.GetState() == "lapsed": // It may have marked the owner, but so may a name whose revocation has left no row.
		case slices.Contains(holder.GetRoles(), pki.Client.String()):
			return nil
		}
	}
	if used {
		return UsedName(owner)
	}
	return nil
}
