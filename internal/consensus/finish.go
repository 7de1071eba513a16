package consensus

import (
	"math/rand/v2"

	"tally/internal/consensus/position"
	"tally/verify"
)

// Unfinished is what a stopped voter's journal holds beyond its stored log.
type Unfinished struct {
	// Blocks have certificates that only the journal recorded.
	Blocks []verify.Block
	// Votes are in the slots after them.
	Votes
	// Runs are those slots' entries, less a membership entry at the end, which needs its own certificate (R8).
	Runs []verify.Run
	// Left counts entries that the journal has no slot for, or at least one for each batch that a vote names and it lacks.
	// In a journal that has lost records, they may have been signed.
	Left uint64
	// Unslotted are those of them that can be put in order.
	Unslotted Unslotted
	// PastGap is the log's size after the journal's last vote, if a gap lies before that, and otherwise zero.
	// Only the seventh release leaves such votes, and they can be finished only on a log that has the gap's entries.
	PastGap uint64
}

// End is the log's size after the last of the blocks and votes, or zero if there are none.
func (u Unfinished) End() uint64 {
	if n := len(u.Tails); n > 0 {
		return u.Tails[n-1].Size
	} else if n := len(u.Blocks); n > 0 {
		return u.Blocks[n-1].Certificate.Size
	}
	return 0
}

// Reach is how many entries the voter may have signed, or zero if the log has them all.
func (u Unfinished) Reach() uint64 { return max(u.End(), u.PastGap) }

// Finish replays a journal as a start does. It needs only the Trust, Order, IDs and Verify of cfg.
func Finish(cfg Config, records []Record) (u Unfinished, _ error) {
	cfg.Rand, cfg.Timing = rand.New(rand.NewPCG(0, 0)), DefaultTiming() // With no identity it neither votes nor signs.
	c, err := New(cfg, records, Clock{})
	if err != nil {
		return u, err
	}
	c.advance()
	for _, commit := range c.out.Commits {
		if commit.Block != nil {
			u.Blocks = append(u.Blocks, *commit.Block)
		}
	}
	u.Decided = c.decided
	for k, l := range c.chain {
		if k >= c.decided && c.slots[position.Of(l.tail)].decision != nil {
			u.AlsoDecided = append(u.AlsoDecided, k)
		}
		runs := l.runs
		if l.value.Members != "" {
			runs = runs[:len(runs)-1]
		}
		u.Tails, u.Runs = append(u.Tails, l.tail), append(u.Runs, runs...)
	}
	top := c.linkAt(len(c.chain))
	u.Left, u.Unslotted = c.countLeft(top.order), c.unslotted(top, records)
	if c.HasGap() {
		c.window.truncate(top.tail.Size) // The unslotted entries have left their ids there.
		u.PastGap, err = c.sizePastGaps()
	}
	return u, err
}

func (c *Core) countLeft(top order) (left uint64) {
	named, laterTerm := top.lanes, false
	for at, s := range c.slots {
		if v := s.likely(); v != nil && at.Term == top.next.Term {
			named = widest(named, v.Cut)
		} else if v != nil && at.Term > top.next.Term {
			laterTerm = true
		}
	}
	for i, boot := range top.plan.Boots {
		for n := top.lanes[i] + 1; c.lane(boot).batches[n] != nil; n++ {
			named[i] = max(named[i], n)
		}
		left += named[i] - top.lanes[i]
		for n, b := range c.lane(boot).batches {
			if top.lanes[i] < n && n <= named[i] {
				left += uint64(b.Run.Len()) - 1
			}
		}
		for _, b := range c.lane(boot).strays { // A lost vote may have taken either branch.
			left += uint64(b.Run.Len() * count(top.lanes[i] < b.Number))
		}
	}
	if laterTerm {
		return max(left, 1)
	}
	return left
}

// BearingOn returns a filter for a log's ids, in order. Finish gives the same with only those that pass:
// the ids that the records repeat, and one for each step of the forgotten boundary.
func BearingOn(records []Record) func(verify.ID) bool {
	repeated, steps := map[verify.ID]bool{}, map[int64]bool{}
	for _, r := range records {
		if b, ok := r.(*Batch); ok {
			for i := range b.Run.Len() {
				repeated[b.Run.ID(i)] = true
			}
		}
	}
	return func(id verify.ID) bool {
		step := id.Time() >> bucketShift
		first := !steps[step]
		steps[step] = true
		return first || repeated[id]
	}
}
