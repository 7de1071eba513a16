package enrol_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
)

func TestAnOwnerHasLeftOnceNoClientActsForIt(t *testing.T) {
	t.Parallel()
	marked, revoked := pki.Revocations{}.MarkUsed("u"), pki.Revocations{}.RevokeName("u", time.Now())
	for name, c := range map[string]struct {
		revoked pki.Revocations
		holders []string
		left    bool
	}{
		"a newcomer":                    {nil, []string{"un client revoked"}, false},
		"one that never joined":         {nil, []string{"u client lapsed"}, false},
		"a reader":                      {nil, []string{"u reader enrolled"}, false},
		"revoked by name":               {revoked, []string{"un client enrolled"}, true},
		"revoked by serial number":      {nil, []string{"u client revoked"}, true},
		"its only label was revoked":    {marked, nil, true},
		"another label acts":            {revoked, []string{"u+a client revoked", "u+b client folder"}, false},
		"another label is invited":      {revoked, []string{"u+a client invited"}, false},
		"another label has lapsed":      {marked, []string{"u+a client lapsed"}, true},
		"this label has lapsed":         {marked, []string{"u+new client lapsed"}, true},
		"it has, and the owner is gone": {revoked, []string{"u+new client lapsed"}, true},
		"a monitor has taken the name":  {revoked, []string{"u monitor enrolled"}, true},
	} {
		var holders []*tallyv1.Holder
		for _, holder := range c.holders {
			words := strings.Fields(holder)
			holders = append(holders, &tallyv1.Holder{Name: words[0], Roles: words[1:2], State: words[2]})
		}
		if err := enrol.CheckOwner("u+new", c.revoked, holders); errors.Is(err, enrol.ErrUsedName) != c.left {
			t.Errorf("%s: %v", name, err)
		}
	}
}
