package operator

import (
	"errors"
	"testing"

	"tally/internal/api/gen/tallyv1"
)

func TestAReplacementEndsOnlyOnceTheLogListsTheNewcomersNotary(t *testing.T) {
	t.Parallel()
	const address = "notary.invalid:7400"
	link := &tallyv1.NotaryLink{Address: address, Vouches: true}
	for name, c := range map[string]struct {
		link   *tallyv1.NotaryLink
		listed map[string]string
		want   error
	}{
		"the log lists it":                    {link, map[string]string{"c": address, "c2": address}, nil},
		"the log lists it for the last voter": {link, map[string]string{"c": address}, ErrUnreachable},
		"the cluster has no notaries":         {nil, nil, nil},
	} {
		status := &tallyv1.NodeStatus{Name: "c2", Notaries: c.listed, Voter: &tallyv1.VoterStatus{Notary: c.link}}
		v := swapView{holder: Node{Name: "c2", State: Voting, Status: status}, candidate: status}
		if err := v.settled(); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
