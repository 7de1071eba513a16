package enrolment

import (
	"slices"
	"testing"
	"time"

	"tally/internal/net/enrol"
	"tally/internal/net/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAKeyThatAnEarlierReleaseListedIsTracedToItsRoot(t *testing.T) {
	authority := logtest.Must(pki.CreateAuthority(t.TempDir(), "cluster"))
	defer authority.Close()
	before, after := enrol.Key{Start: time.Now().AddDate(0, 0, -9).Unix()}, enrol.Key{Start: time.Now().Unix()}
	check := func(holder enrol.Holder, want ...uint32) {
		t.Helper()
		var got []uint32
		for _, key := range describe("alice", holder, logtest.Must(authority.Trust())).GetKeys() {
			got = append(got, key.GetRoot())
		}
		if !slices.Equal(got, want) {
			t.Errorf("the roots are %v, want %v", got, want)
		}
	}
	testkit.Must(t, authority.BeginRotation())
	check(enrol.Holder{Keys: []enrol.Key{before, after}}, 1, 2)
	check(enrol.Holder{Token: []byte{1}, Keys: []enrol.Key{before, before}}, 0, 1)
	testkit.Must(t, authority.FinishRotation())
	check(enrol.Holder{Keys: []enrol.Key{before, after}}, 0, 2)
}

func TestAnInvitationThatNamesNoAdminEndsWithAnyLaterRevocation(t *testing.T) {
	now := time.Now()
	earlier := pki.Revocations{}.RevokeName("alice", now).RevokeName("bob", now.Add(-time.Hour)).MarkUsed("carol")
	nameless := enrol.Holder{Token: []byte{1}, Start: earlier.StartFor("alice", now).Unix(), TokenExpires: now.AddDate(1, 0, 0).Unix()}
	named, used := nameless, nameless
	named.Inviter = &enrol.Inviter{Name: "admin", Serial: "1", Start: nameless.Start}
	used.Keys = []enrol.Key{{Start: nameless.Start, End: nameless.TokenExpires}}
	later := earlier.RevokeName("deputy", now.Add(time.Minute))
	for _, test := range []struct {
		holder  enrol.Holder
		revoked pki.Revocations
		want    string
	}{{nameless, earlier, "invited"}, {nameless, later, "revoked"}, {named, later, "invited"}, {used, later, "enrolled"}} {
		if got := describe("alice", test.holder, pki.Trust{Revoked: test.revoked}).GetState(); got != test.want {
			t.Errorf("%+v is %s, want %s", test.holder, got, test.want)
		}
	}
}
