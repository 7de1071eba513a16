package node

import (
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestOnlyAProvedNoticeRetiresAVoter(t *testing.T) {
	log := logtest.New("notice")
	known, outgoing, staying := log.History(), log.Membership.Seats[2].Identity, log.Membership.Seats[0].Identity
	before := log.Fill(1).Certificate
	next := log.Next(2)
	next.Seats[2].Identity = "newcomer"
	entry := log.Append(next.Entry())
	closing := entry.Certificate
	handover := verify.Handover{Membership: next, Certificate: closing, Proof: log.Tree.Inclusion(entry.First, entry.First+1)}
	log.Membership, log.Keys[2] = next, logtest.Key(2, next.Seats[2].Generation)
	after, handovers := log.Fill(1).Certificate, [][]byte{handover.Append(nil)}
	forged := after
	forged.Size++
	for name, c := range map[string]struct {
		identity    string
		certificate verify.Certificate
		handovers   [][]byte
		want        bool
	}{
		"the new membership has certified": {outgoing, after, handovers, true},
		"it has certified nothing yet":     {outgoing, closing, handovers, false},
		"no handover":                      {outgoing, after, nil, false},
		"an old certificate":               {outgoing, before, nil, false},
		"a forged certificate":             {outgoing, forged, handovers, false},
		"a voter that stays":               {staying, after, handovers, false},
		"a candidate":                      {"candidate", after, handovers, false},
	} {
		_, err := checkNotice(&tallyv1.TestifyResponse{Certificate: c.certificate.Append(nil), Handovers: c.handovers}, known, c.identity)
		if (err == nil) != c.want {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
