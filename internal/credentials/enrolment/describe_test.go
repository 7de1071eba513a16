package enrolment

import (
	"testing"
	"time"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
)

func TestAnInvitationThatNamesNoAdminEndsWithAnyLaterRevocation(t *testing.T) {
	now := time.Now()
	earlier := pki.Revocations{}.RevokeName("alice", now).RevokeName("bob", now.Add(-time.Hour)).MarkUsed("carol")
	nameless := enrol.Holder{Token: []byte{1}, Start: earlier.StartFor("alice", now).Unix(), TokenExpires: now.AddDate(1, 0, 0).Unix()}
	named, used := nameless, nameless
	named.Inviter = &enrol.Inviter{Name: "admin", Serial: "1", Start: nameless.Start}
	used.Keys = []enrol.Key{{Start: nameless.Start, End: nameless.TokenExpires, Generation: 1}}
	later := earlier.RevokeName("deputy", now.Add(time.Minute))
	for _, test := range []struct {
		holder  enrol.Holder
		revoked pki.Revocations
		want    string
	}{{nameless, earlier, "invited"}, {nameless, later, "revoked"}, {named, later, "invited"}, {used, later, "enrolled"}} {
		if got := describe("alice", test.holder, test.revoked, false).GetState(); got != test.want {
			t.Errorf("%+v is %s, want %s", test.holder, got, test.want)
		}
	}
}
