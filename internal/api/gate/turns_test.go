package gate

import (
	"context"
	"testing"
	"time"

	"tally/internal/base/budget"
)

func TestNeitherHandshakesNorAbandonedReadsPushTheScheduleFarAhead(t *testing.T) {
	g := New(budget.Node{}, true)
	g.turns = newTurns(1, 1)
	for range 100_000 {
		g.NoteHandshake()
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	g.turns.book(time.Minute)
	c := call{gate: g, turn: turn{queue: new(queue)}}
	if c.takeTurn(ended, time.Hour) == nil {
		t.Error("a call that had ended got its turn")
	}
	if ahead := g.turns.book(0); ahead > time.Minute+time.Second {
		t.Errorf("the schedule is %v ahead", ahead)
	}
}
