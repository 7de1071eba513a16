package enrol

import (
	"slices"

	"tally/internal/net/pki"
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
	marked := revoked.OnlyUsed(owner)
	ended := revoked.NameWasRevoked(owner) && !marked
	for _, holder := range holders {
		switch {
		case verify.Owner(holder.GetName()) != owner:
		case holder.GetState() == "revoked": // A revocation by serial number leaves no other trace of the name.
			ended = true
		case holder.GetState() == "lapsed": // Its invitation has marked the owner, and may be made again.
			marked = marked && holder.GetName() != name
		case slices.Contains(holder.GetRoles(), pki.Client.String()):
			return nil
		}
	}
	if ended || marked {
		return UsedName(owner)
	}
	return nil
}
