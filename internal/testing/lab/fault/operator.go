package fault

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

// shaken counts, for each seat, the faults that have cost its holder a mark or data since it was last seen proven.
type shaken struct {
	mu    sync.Mutex
	seats map[scenario.Region]int
}

func (s *shaken) add(seat scenario.Region, n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.seats == nil {
		s.seats = map[scenario.Region]int{}
	}
	s.seats[seat] += n
}

func (s *shaken) list() map[scenario.Region]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	seats := maps.Clone(s.seats)
	maps.DeleteFunc(seats, func(_ scenario.Region, faults int) bool { return faults == 0 })
	return seats
}

// mostSetbacks bounds an event's record. Later ones are counted with the last.
const mostSetbacks = 8

// insist runs an operator's command until it succeeds or finds its spare unfit, and notes why each try failed.
func (p *player) insist(ctx context.Context, e *play, try func() error) error {
	var unfit error
	err := cluster.Poll(ctx, retryWait, func() error {
		began := p.now()
		err := try()
		if err == nil {
			return nil
		}
		p.note(func() {
			list := e.record.Setbacks
			if n := len(list); n == 0 || n < mostSetbacks && !sameButForNumbers(list[n-1].Reason, err.Error()) {
				list = append(list, record.Setback{From: began, Reason: err.Error()})
				p.say("%s: %v", e.Event, err)
			}
			last := &list[len(list)-1]
			last.To, last.Tries, e.record.Setbacks = p.now(), last.Tries+1, list
		})
		if errors.Is(err, cluster.ErrUnfit) {
			unfit = err
			return nil
		}
		return err
	})
	return cmp.Or(unfit, err)
}

func sameButForNumbers(x, y string) bool {
	return slices.Equal(strings.FieldsFunc(x, unicode.IsDigit), strings.FieldsFunc(y, unicode.IsDigit))
}

// attend plays the operator, who resumes the cluster only when the scenario itself has left two voters unproven.
// With notaries, one's notary must also have lost its data, or one have lost votes that no other disk holds, while a second is in doubt.
// After any other fault the voters must recover alone.
func (p *player) attend(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, 5*pollEvery) {
		seats, waiting := p.shaken.list(), 0
		if len(seats) > 1 {
			p.Survey(ctx) // a seat may have changed hands
		}
		for seat, faults := range seats {
			if proven, known := p.Proven(ctx, seat); proven {
				p.shaken.add(seat, -faults)
			} else if known {
				waiting++
			}
		}
		unvouched := func(seat scenario.Region) bool {
			return p.Uncovered(ctx, seat) || p.reset.list()[seat] > 0 && p.Unvouched(ctx, seat)
		}
		inDoubt := func(seat scenario.Region) bool { return p.InDoubt(ctx, seat) }
		if waiting < 2 || !p.Scenario.NoNotaries &&
			(!slices.ContainsFunc(slices.Collect(maps.Keys(p.bereft.list())), unvouched) || !slices.ContainsFunc(scenario.Regions[:], inDoubt)) {
			continue
		}
		if err := p.Resume(ctx); err == nil {
			p.say("the operator has resumed the cluster")
		} else if ctx.Err() == nil {
			p.say("%v", err)
		}
	}
}
