package deeds_test

import (
	"strings"
	"testing"

	"tally/internal/api/deeds"
	"tally/verify"
)

func TestADeedShowsNoSecretAndNoChangeThatWasRefused(t *testing.T) {
	changes := []verify.Change{{Type: verify.FactSecret, Value: []byte("hush")}, {Type: verify.FactHolder, Key: "bob"}}
	e := verify.Entry{Kind: verify.KindFacts, Command: verify.Amendment{Asker: "admin", Changes: changes}.Append(nil)}
	if got := deeds.Of(e, []byte{0}); got != (deeds.Deed{Asker: "admin", Summary: "secret, revoke bob"}) {
		t.Errorf("it is %+v", got)
	}
	if got := deeds.Of(e, []byte{1}).Summary; !strings.HasPrefix(got, "refused") {
		t.Errorf("one that lost a race is %q", got)
	}
	if e.Kind = verify.KindCommand; deeds.Of(e, nil) != (deeds.Deed{}) {
		t.Error("a client's command passes for a change of settings")
	}
	m := verify.Membership{Epoch: 4, Seats: [verify.Seats]verify.Seat{{Name: "a", Identity: "a2", Address: "h:1", Generation: 3}}}
	if got := deeds.Of(m.Entry(), nil).Summary; !strings.HasPrefix(got, "membership 4: a is a2 at h:1, with key 3;") {
		t.Errorf("a membership is %q", got)
	}
}
