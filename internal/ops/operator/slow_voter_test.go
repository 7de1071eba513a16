package operator

import (
	"slices"
	"testing"

	"tally/internal/api/gen/tallyv1"
)

func TestAVoterWhoseSyncsAreSlowIsAskedLast(t *testing.T) {
	t.Parallel()
	answers, addresses := map[string]answer{}, []string{"a", "b", "c"}
	for i, ms := range []float64{900, 7, 2} {
		answers[addresses[i]] = answer{status: &tallyv1.NodeStatus{Voter: &tallyv1.VoterStatus{SyncMs: ms}}}
	}
	if slowLast(addresses, answers); !slices.Equal(addresses, []string{"b", "c", "a"}) {
		t.Errorf("they are asked in the order %v", addresses)
	}
}

func TestAVoterThatDoesNotVoteIsAskedAfterASlowOne(t *testing.T) {
	t.Parallel()
	answers, addresses := map[string]answer{}, []string{"a", "b", "c"}
	for i, status := range []*tallyv1.VoterStatus{
		{State: tallyv1.VoterState_VOTER_STATE_WAITING},
		{State: tallyv1.VoterState_VOTER_STATE_VOTING, SyncMs: 900},
		{State: tallyv1.VoterState_VOTER_STATE_VOTING},
	} {
		answers[addresses[i]] = answer{status: &tallyv1.NodeStatus{Voter: status}}
	}
	if slowLast(addresses, answers); !slices.Equal(addresses, []string{"c", "b", "a"}) {
		t.Errorf("they are asked in the order %v", addresses)
	}
}
