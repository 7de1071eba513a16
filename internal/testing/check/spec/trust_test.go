package spec_test

import (
	"encoding/json"
	"testing"

	"tally/internal/testing/check/spec"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestItAgreesWithTheProductOnASuccessorsLostAttachments(t *testing.T) {
	l := logtest.New("lost")
	l.Fill(9)
	g := l.Successor().Genesis
	for _, g.Base.Lost = range []verify.Lost{nil, {{First: 0, Last: 0}}, {{First: 1, Last: 2}, {First: 5, Last: 8}}} {
		trust := logtest.Must(spec.NewTrust(logtest.Must(json.Marshal(g))))
		if trust.Cluster != g.ID().String() {
			t.Errorf("with %v the id is %s, and not %v", g.Lost(), trust.Cluster, g.ID())
		}
		for index := range uint64(10) {
			if trust.HasLost(index) != g.Lost().Has(index) {
				t.Errorf("with %v they differ on entry %d", g.Lost(), index)
			}
		}
	}
}
