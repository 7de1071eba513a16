package enrol

import (
	"fmt"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/verify"
)

func TestJudge(t *testing.T) {
	const revokedAt = 1_800_000_000
	client := []string{"client"}
	claim := func(serial string, tenure pki.Tenure, generation int, roles []string) Claim {
		return Claim{"bank", roles, nil, Key{Fingerprint: []byte(serial), Serial: serial, Tenure: tenure, Generation: generation, Root: 1 - generation, Start: revokedAt, End: 2 * revokedAt}, nil}
	}
	first, renewal := claim("a", -7, 0, client), claim("b", -7, 0, client)
	renewal.Replaces = true
	renewed, _ := Holder{}.With(first, 1).With(renewal, 1).AfterUse(renewal.Key, 2)
	none, row, revoked := verify.Fact{}, verify.Fact{Value: renewed.Encode()}, pki.Revocations{}.RevokeName("bank", time.Unix(revokedAt, 0))
	sameSerial := claim("c", -7, 0, client)
	sameSerial.Serial = renewal.Serial
	askedBy := func(old Claim) Claim {
		next := claim("c", -7, 1, client)
		next.Renews = [][]byte{[]byte("lost"), old.Fingerprint}
		return next
	}
	for what, test := range map[string]struct {
		claim   Claim
		row     verify.Fact
		revoked pki.Revocations
		want    Standing
	}{
		"a new name":                                          {first, none, nil, Applicant},
		"a listed key":                                        {renewal, row, nil, Listed},
		"the key that it replaced":                            {first, row, nil, Replaced},
		"its next renewal":                                    {claim("c", -7, 0, client), row, nil, Applicant},
		"another key under its serial number":                 {sameSerial, row, nil, Unlisted},
		"a second new holder":                                 {claim("c", -8, 0, client), row, nil, Unlisted},
		"a new holder of a name marked as used":               {first, none, pki.Revocations{}.MarkUsed("bank"), Unlisted},
		"the same holder":                                     {claim("c", 2, 0, client), row, nil, Applicant},
		"the same holder in another role":                     {claim("c", 2, 0, []string{"admin"}), row, nil, Unlisted},
		"an earlier release's":                                {claim("c", 0, 0, client), none, nil, Unlisted},
		"an issuing key's":                                    {claim("c", 2, 1, client), none, nil, Unlisted},
		"one that a listed key asked for":                     {askedBy(renewal), row, nil, Applicant},
		"one that a replaced key asked for":                   {askedBy(first), row, nil, Unlisted},
		"the renewal of a key that was revoked by its serial": {renewal, verify.Fact{Value: Holder{}.With(first, 1).Without("bank", pki.Revocations{"a": 2}).Encode()}, nil, Applicant},
		"a listed key that a file bars":                       {renewal, row, revoked, Revoked},
		"one from before a revocation":                        {claim("c", 2, 0, client), none, revoked, Revoked},
		"one from after it":                                   {claim("c", revoked.NextTenure("bank"), 0, client), none, revoked, Applicant},
	} {
		if got := Judge(test.claim, test.row, test.revoked, true); got != test.want {
			t.Errorf("%s has standing %d, want %d", what, got, test.want)
		}
	}
}

func TestARowStaysSmallHoweverOftenItsHolderRenews(t *testing.T) {
	holder := Holder{}.With(Claim{Key: Key{Fingerprint: []byte("first"), Serial: "a"}}, 1)
	for turn := range 1000 {
		place := (len(holder.Keys) - 1) * (turn / 500) // first always with the oldest key, and then with the newest
		holder = holder.Renewed(place, Key{Fingerprint: fmt.Append(nil, turn), Serial: "a"}, int64(turn+1))
		if len(holder.Keys)+len(holder.Former) > 3*maxUnused {
			t.Fatalf("after %d renewals the row is %s", turn, holder.Encode())
		}
	}
}

func TestTheFirstRenewalToBeUsedEndsItsRivalsAndNoOtherLaterKey(t *testing.T) {
	key := func(name string) Key { return Key{Fingerprint: []byte(name), Serial: name[:1], Replaces: name != "a"} }
	holder := Holder{}.With(Claim{Key: key("a")}, 1).With(Claim{Key: key("b")}, 1)
	// Each is asked for with the key that its name extends. One request comes again, late.
	for _, name := range []string{"a1", "a11", "a2", "a1"} {
		holder = holder.Renewed(holder.Find(key(name[:len(name)-1])), key(name), 2)
	}
	for used, want := range map[string]string{"a1": "a1 a11 b ", "a11": "a11 b ", "a2": "a2 b ", "b": "b "} {
		after, _ := holder.AfterUse(key(used), 3)
		var left []byte
		for _, key := range after.Keys {
			left = fmt.Appendf(left, "%s ", key.Fingerprint)
		}
		if string(left) != want || len(after.Keys)+len(after.Former) != 5 {
			t.Errorf("the use of %s leaves %q and %d former keys, want %q", used, left, len(after.Former), want)
		}
	}
}
