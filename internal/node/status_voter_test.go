package node

import (
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/consensus"
	"tally/internal/voter"
)

func TestAVoterThatLacksFilesSaysSoWhetherOrNotItIsBehind(t *testing.T) {
	for state, ifWhole := range map[consensus.State]string{consensus.StateVoting: "", consensus.StateCatchingUp: "it is catching up"} {
		var s voter.Status
		s.State, s.Accepting = state, true
		if got := voterStatus(s, nil, true).GetWaitingFor(); got != ifWhole {
			t.Errorf("%s with a whole log: %q", state, got)
		}
		if got := voterStatus(s, nil, false); got.GetWaitingFor() != mending || got.GetState() != tallyv1.VoterState_VOTER_STATE_WAITING {
			t.Errorf("%s without a file: %v", state, got)
		}
	}
}
