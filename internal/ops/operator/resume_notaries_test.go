package operator

import (
	"testing"

	"tally/internal/api/gen/tallyv1"
)

// A voter that has just been given a new notary says that it votes until that one has denied its record.
func TestAVoterDoesNotCountAsSigningBeforeItsNewNotaryVouchesForIt(t *testing.T) {
	t.Parallel()
	voter := func(seat string, state string, vouched bool) Node {
		link := &tallyv1.NotaryLink{Vouches: vouched}
		return Node{Seat: seat, State: state, Status: &tallyv1.NodeStatus{Voter: &tallyv1.VoterStatus{Notary: link}}}
	}
	r := resumption{Resumption: Resumption{Notaries: map[string]string{"b": "new-b:7400", "c": "new-c:7400"}}}
	for _, vouched := range []bool{false, true} {
		cluster := Cluster{Voters: []Node{voter("a", Voting, false), voter("b", "unproven", true), voter("c", Voting, vouched)}}
		if got := r.goesOn(cluster); got != vouched {
			t.Errorf("c's new notary vouches for it: %v, and the log is taken to go on: %v", vouched, got)
		}
	}
}

func TestAVoterWithNoKeyUnderANewNotaryIsNotDoneWhileAnothersIsSilent(t *testing.T) {
	t.Parallel()
	under := func(seat string, link *tallyv1.NotaryLink) Node {
		return Node{Seat: seat, Status: &tallyv1.NodeStatus{Voter: &tallyv1.VoterStatus{Notary: link}}}
	}
	c := Cluster{Voters: []Node{under("a", &tallyv1.NotaryLink{Problem: "no answer"}), under("c", &tallyv1.NotaryLink{Requests: 1})}}
	if seats := c.standsForOthers(c.Voters[1], false); len(seats) > 0 {
		t.Errorf("a new notary is done, but for %v", seats)
	}
	if seats := c.standsForOthers(c.Voters[1], true); len(seats) != 1 {
		t.Errorf("one that has only moved waits for %v", seats)
	}
}
