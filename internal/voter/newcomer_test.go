package voter

import (
	"testing"

	"tally/verify"
)

func TestASwapTakesUpTheLinkThatWasOpenedForIt(t *testing.T) {
	seat := verify.Seat{Name: "b", Identity: "d", Address: "d.example:7400"}
	early := newPeerLink(Config{}, seat, nil)
	ls := &links{early: early}
	ls.members.Seats[1] = verify.Seat{Name: "b", Identity: "b"}
	swap := Swap{Seat: "b", Identity: seat.Identity, Address: seat.Address}
	if ls.openEarly(swap) != early || ls.openEarly(Swap{Seat: "x"}) != nil || ls.openEarly(Swap{Seat: "b", Identity: "b"}) != nil {
		t.Error("a repeated or void request opened a link")
	}
	seat.Generation++
	if ls.linkTo(seat) != early || ls.early != nil {
		t.Error("the swap did not take the early link for its own")
	}
}
