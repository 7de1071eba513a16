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
}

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
	return u, nil
}
