// Package deeds says who changed the cluster's own settings, and what for whom, from one proved entry.
// The command, the API and the export all use these words.
package deeds

import (
	"fmt"
	"slices"
	"strings"

	"tally/internal/credentials/enrol"
	"tally/verify"
)

// Deed is what an entry of the voters' own did. It never shows the secret of the salts.
type Deed struct {
	// Asker is the credential at whose request a voter logged it. It is empty if the voter acted by itself, and for a membership, whose request has an entry of its own.
	Asker   string
	Summary string
}

// Of gives the zero Deed unless the entry is of facts or a membership. The result may be nil if it is not known.
func Of(e verify.Entry, result []byte) Deed {
	if m, err := verify.ParseMembership(e.Command); e.Kind == verify.KindMembership && err == nil {
		var seats []string
		for _, s := range m.Seats {
			seats = append(seats, fmt.Sprintf("%s is %s at %s, with key %d", s.Name, s.Identity, s.Address, s.Generation))
		}
		return Deed{Summary: fmt.Sprintf("membership %d: %s", m.Epoch, strings.Join(seats, "; "))}
	}
	if e.Kind != verify.KindFacts {
		return Deed{}
	}
	amendment, err := verify.ParseAmendment(e.Command)
	if err != nil {
		return Deed{}
	}
	var parts []string
	for _, change := range amendment.Changes {
		parts = append(parts, describe(change))
	}
	summary := strings.Join(slices.Compact(parts), ", ")
	if len(result) > 0 && result[0] != 0 {
		summary = "refused, with no effect: " + summary
	}
	return Deed{amendment.Asker, summary}
}

func describe(c verify.Change) string {
	row := verify.Fact{Type: c.Type, Key: c.Key, Value: c.Value}
	switch {
	case c.Type == verify.FactBounds:
		return fmt.Sprintf("set the bound %s to %d", c.Key, row.Number())
	case c.Type == verify.FactRules:
		return fmt.Sprintf("set the rules of the %s to %d", c.Key, row.Number())
	case c.Type == verify.FactSwap:
		if request := strings.Fields(string(c.Value)); len(request) >= 3 {
			return fmt.Sprintf("request to swap the seat %s from %s to %s at %s", c.Key, request[0], request[1], request[2])
		}
	case c.Type == verify.FactHolder:
		return describeHolder(row)
	case c.Type == verify.FactTrust && strings.HasPrefix(c.Key, enrol.RevokedPrefix):
		return "revocations"
	}
	return c.Type.String()
}

// describeHolder goes by the row that the entry leaves, since the one before it is in another entry.
func describeHolder(row verify.Fact) string {
	holder, _ := enrol.ParseHolder(row)
	var serials []string
	for _, key := range holder.Keys {
		serials = append(serials, key.Serial)
	}
	switch roles := strings.Join(holder.Roles, " and "); {
	case len(row.Value) == 0:
		return "revoke " + row.Key
	case holder.IsInvited():
		return fmt.Sprintf("invite %s as %s", row.Key, roles)
	case len(serials) == 0:
		return fmt.Sprintf("keep the name %s, with no key", row.Key)
	default:
		return fmt.Sprintf("list %s as %s with only the keys %s", row.Key, roles, strings.Join(serials, " "))
	}
}
