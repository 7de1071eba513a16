package voter

import (
	"testing"
	"time"

	"tally/internal/consensus"
)

func TestAVoterThatIsStillCopyingTheLogDoesNotCallItLost(t *testing.T) {
	for quiet, want := range map[time.Duration]int{2 * time.Second: 0, lostAfter: 1} {
		if got := ownConditions(consensus.Report{State: consensus.StateStopped, Quiet: quiet}, ""); len(got) != want {
			t.Errorf("%v after its last block it reports %v", quiet, got)
		}
	}
}
