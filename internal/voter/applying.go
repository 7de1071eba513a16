package voter

import (
	"fmt"
	"math"
	"sync"
	"time"
)

// applyLoad is the share of the time that this voter has lately needed to apply the log at the log's own pace. Near 1 it only just keeps up.
// A catch-up applies all the time, so it counts against the log time that it covers.
type applyLoad struct {
	mu         sync.Mutex
	took, span float64 // seconds, of which older ones count for less
	ended      time.Time
	logTime    int64
}

// loadLife is the time over which the load is averaged.
const loadLife = 2 * time.Second

func (a *applyLoad) note(began, ended time.Time, logTime int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	span := max(ended.Sub(a.ended).Seconds(), float64(logTime-a.logTime)/1000)
	span = min(span, max(loadLife, ended.Sub(began)).Seconds()) // The first block, or a leap of the clocks, would hide the next minute.
	fade := math.Exp(-span / loadLife.Seconds())
	a.took, a.span = a.took*fade+ended.Sub(began).Seconds(), a.span*fade+span
	a.ended, a.logTime = ended, max(a.logTime, logTime)
}

func (a *applyLoad) share() float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.span <= 0 {
		return 0
	}
	return min(a.took/a.span, 1)
}

func (s *session) applyingConditions() []condition {
	if !s.commits.behind.Load() {
		return nil
	}
	return []condition{{"voter_applying_behind",
		fmt.Sprintf("this voter applies the log more slowly than a peer, and leaves commands to that one; the waiting blocks fill %.0f%% of their room, and it votes until that is full", 100*s.commits.filledShare()),
		"Give its host more processor time, or move the seat with `tally replace`. Until then, do not stop another voter."}}
}
