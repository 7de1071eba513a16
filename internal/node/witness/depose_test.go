package witness

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/consensus"
	"tally/internal/replica"
	"tally/internal/state"
	"tally/verify"
)

type logAt struct {
	stillLog
	view *replica.View
}

func (l logAt) View() *replica.View { return l.view }

// Any one may be the only witness that runs, and voters that have gone back know nothing of the roster.
func TestEveryLearnerOfAHerdSpeaksUpWhileTheVotersWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const learners = 400
		var rows []verify.Fact
		for i := range learners {
			rows = append(rows, verify.Fact{Type: verify.FactRoster, Key: fmt.Sprintf("%03d", i), Value: []byte{1}})
		}
		view := &replica.View{Facts: state.NewFacts(rows)}
		view.Certificate.Size = 1
		var calling atomic.Int64
		for range learners {
			go func() {
				if m := (&Memory{replica: logAt{view: view}}); m.awaitStandstill(t.Context()) != nil {
					calling.Add(1)
				}
			}()
		}
		time.Sleep(min(consensus.DefaultTiming().WitnessWait(), gatherTime) - 2*lookEvery) // One look may come late, and the call takes time.
		if synctest.Wait(); calling.Load() != learners {
			t.Errorf("only %d learners call while a voter waits for witnesses", calling.Load())
		}
	})
}
