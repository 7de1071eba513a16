package operator

import (
	"errors"
	"slices"
	"testing"

	"tally/internal/api/gen/tallyv1"
)

func TestASilentVoterPutsOffOnlyTheSearchForANotaryThatMayBeOrphaned(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lastHolders string // the notary of the voter that had the third seat
		silent      bool
		want        []string
		err         error
	}{
		"all answer":                       {"lost", false, []string{"lost"}, nil},
		"one is silent":                    {"lost", true, nil, ErrUnreachable},
		"the silent one has taken it over": {"third", true, nil, nil},
	} {
		status := &tallyv1.NodeStatus{Notaries: map[string]string{"a": "first", "b": "second", "c": test.lastHolders, "c2": "third"}}
		c := Cluster{Voters: []Node{{Name: "a", Status: status}, {Name: "b", Status: status}, {Name: "c2", Status: status}}}
		if test.silent {
			c.Voters[2].Status = nil
		}
		if got, err := c.unusedNotaries(); !slices.Equal(slices.Compact(got), test.want) || !errors.Is(err, test.err) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}
