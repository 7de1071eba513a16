package bulk

import (
	"bytes"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// plan is the order in which some lines are sent, for as long as the credits that it counts on are booked.
type plan struct {
	waves   [][]int
	count   int // of its lines
	credits map[int]bool
	from    uint64 // An earlier entry may be in the funds that were read.
}

func (j *Job) plan(ctx context.Context, lines []line, cut bool) (plan, error) {
	known, err := j.readFunds(ctx, lines)
	if err != nil {
		return plan{}, err
	}
	p := newPlan(j.Client.Name(), newSchedule(j.InOrder, known), lines, cut)
	if len(p.credits) > 0 {
		ctx, cancel := context.WithTimeout(ctx, j.Patience)
		defer cancel()
		var fresh client.Freshness
		fresh, err = j.Client.Barrier(ctx)
		p.from = fresh.MinIndex
	}
	return p, err
}

// savedFirst replaces a plan that could be slow, for a chunk that an earlier run began. The funds already show the lines that it saved,
// so those lines only fetch their receipts, and the others are then planned without them.
func (j *Job) savedFirst(ctx context.Context, p plan, lines []line, ids []verify.ID) plan {
	if j.InOrder || len(p.waves) <= manyDebits && len(p.credits) == 0 {
		return p
	}
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	saved := make([]bool, len(lines))
	var asking errgroup.Group
	asking.SetLimit(32)
	for i, l := range lines {
		asking.Go(func() error {
			found, err := j.Client.Lookup(ctx, ids[i], client.Freshness{}) // One that is missed is only sent in its turn.
			saved[i] = err == nil && bytes.Equal(found.Entry.Command, l.command.Data)
			return nil
		})
	}
	_ = asking.Wait()
	var wave []int
	for i := range lines {
		if saved[i] {
			wave = append(wave, i)
		}
	}
	if len(wave) == 0 {
		return p
	}
	return plan{waves: [][]int{wave}, count: p.count, credits: map[int]bool{wave[0]: true}, from: math.MaxUint64} // as after a credit that failed
}

func newPlan(submitter string, s *schedule, lines []line, cut bool) plan {
	s.submitter = submitter
	waves, count := s.waves(lines, cut)
	return plan{waves: waves, count: count, credits: s.credits}
}

// follow has send fill in the outcomes, up to the first wave in which a line is not saved.
// Once a credit has brought no new money, it plans the lines that are left again.
func (p plan) follow(lines []line, outcomes []outcome, send func(wave []int) error, again func(left []line) (plan, error)) error {
	places := make([]int, len(lines)) // among the lines, of each that the plan has
	for i := range places {
		places[i] = i
	}
	for len(p.waves) > 0 {
		var wave []int
		for _, i := range p.waves[0] {
			wave = append(wave, places[i])
		}
		if err := send(wave); err != nil || slices.ContainsFunc(wave, func(place int) bool { return !outcomes[place].saved }) {
			return err
		}
		missed := slices.ContainsFunc(p.waves[0], func(i int) bool { return p.credits[i] && !outcomes[places[i]].bookedFrom(p.from) })
		if p.waves = p.waves[1:]; !missed {
			continue
		}
		places = slices.DeleteFunc(places, func(place int) bool { return outcomes[place].saved })
		left := make([]line, len(places))
		for i, place := range places {
			left[i] = lines[place]
		}
		var err error
		if p, err = again(left); err != nil {
			return err
		}
	}
	return nil
}

func (o outcome) bookedFrom(index uint64) bool {
	result, err := ledger.ParseResult(o.receipt.Result)
	return err == nil && result.Code == ledger.OK && o.receipt.Index >= index
}
