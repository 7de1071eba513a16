package api

import (
	"math"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/voter"
	"tally/verify"
)

// A gathering goes to the voter once it has this much, which with one more request is still less
// than the voter takes at once.
const (
	gatherEntries = 4096
	gatherCost    = 1 << 20
)

// gathering is the commands, of one stream or many, that the voter is about to get in one call.
type gathering struct {
	*Server
	entries []verify.Entry
	cost    int
	origins []origin
}

// origin is a stretch of a gathering's entries that were consecutive in one stream.
type origin struct {
	session     *session
	first       uint64 // the sequence number
	count, cost int
}

// add takes a request's commands, whose bytes must stay as they are until forward has been called.
func (g *gathering) add(from *session, request *tallyv1.SubmitStreamRequest) error {
	sequence, err := from.admitRequest(request)
	if err != nil {
		return err
	}
	room := g.room()
	for _, command := range request.GetCommands() {
		entry, err := toEntry(command, from.submitter)
		if err == nil && overShare(int(from.taken.Load()), room-g.cost, voter.Cost(entry)) {
			err = voter.ErrFull
		}
		if err != nil {
			from.answer(sequence, []voter.Outcome{{Err: err}})
		} else {
			g.addEntry(from, sequence, entry)
		}
		sequence++
	}
	if len(g.entries) >= gatherEntries || g.cost >= gatherCost {
		g.forward()
	}
	return nil
}

func (g *gathering) room() int {
	if g.Voter == nil {
		return math.MaxInt32 // forward says why a learner takes nothing
	}
	return g.Voter.Room()
}

// overShare keeps a stream from taking more of the voter's room than twice what it leaves free. One that floods
// so gets two thirds, many get equal parts, and there is still room for a stream that has little in hand.
func overShare(taken, free, cost int) bool { return taken+cost > 2*(free-cost) }

func (g *gathering) addEntry(from *session, sequence uint64, entry verify.Entry) {
	cost := voter.Cost(entry)
	from.taken.Add(int64(cost))
	g.entries, g.cost = append(g.entries, entry), g.cost+cost
	if n := len(g.origins); n > 0 {
		if last := &g.origins[n-1]; last.session == from && last.first+uint64(last.count) == sequence {
			last.count, last.cost = last.count+1, last.cost+cost
			return
		}
	}
	g.origins = append(g.origins, origin{from, sequence, 1, cost})
}

// forward gives the voter what has been gathered. Each outcome goes back to its stream.
func (g *gathering) forward() {
	if len(g.entries) == 0 {
		return
	}
	origins := append([]origin(nil), g.origins...)
	answer := func(outcomes []voter.Outcome) {
		for _, o := range origins {
			o.session.taken.Add(int64(-o.cost))
			o.session.answer(o.first, outcomes[:o.count])
			outcomes = outcomes[o.count:]
		}
	}
	if err := g.submit(g.entries, answer); err != nil {
		outcomes := make([]voter.Outcome, len(g.entries))
		for i := range outcomes {
			outcomes[i].Err = err
		}
		answer(outcomes)
	}
	clear(g.entries)
	clear(g.origins)
	g.entries, g.origins, g.cost = g.entries[:0], g.origins[:0], 0
}
