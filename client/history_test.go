package client

import "testing"

// The fourth release sends nothing that shows a hidden movement to be an expiry.
func TestVotersAgreeOnAPageThoughOnlyOneProvesItsExpiry(t *testing.T) {
	claimOf := func(movements ...Movement) *claim {
		return historyPage{History: History{Movements: movements}}.reply(span{until: 1}).open
	}
	legs := Movement{Hidden: true}
	if !claimOf(legs, Movement{Hidden: true, expiry: true}).agrees(claimOf(legs, legs)) {
		t.Error("two honest voters disagree")
	}
	if claimOf(legs, Movement{}).agrees(claimOf(legs, legs)) {
		t.Error("a voter that hides a payment agrees with one that shows it")
	}
}
