package keeper

import (
	"context"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/references"
	"tally/verify"
)

// A late check waits this long for its pages. If it lacks runs, it tries again for a time, after which the core asks for the batch again.
const (
	latePatience = 10 * time.Minute
	lateTrying   = 5 * time.Second
	lateAgain    = 100 * time.Millisecond
)

// Check implements voter.Searcher.
func (k *Keeper) Check(e verify.Entry) references.Verdict {
	var s references.Search
	if s.Parse(e.Command) != nil {
		return references.Refuted
	}
	verdict := k.repeat(e.Submitter, s, checkPatience)
	if verdict == references.Undecided && references.Seconded(e) {
		return references.Passed
	}
	return verdict
}

// CheckLate implements voter.Searcher. The maker's word never counts, and the third voter's stands for this one's.
func (k *Keeper) CheckLate(ctx context.Context, e verify.Entry) references.Verdict {
	var s references.Search
	if s.Parse(e.Command) != nil {
		return references.Refuted
	}
	ctx, cancel := context.WithTimeout(ctx, lateTrying)
	defer cancel()
	for more := true; more; more = wait.Sleep(ctx, lateAgain) {
		if verdict := k.repeat(e.Submitter, s, latePatience); verdict != references.Undecided {
			return verdict
		}
		if k.repeatedElsewhere(ctx, &s, e.Submitter) != nil {
			return references.Passed
		}
	}
	return references.Undecided
}

// repeat compares a seat's search with this voter's runs. It leaves out those that the ledger has forgotten,
// since the ledger will ignore what the search says of them.
func (k *Keeper) repeat(seat string, s references.Search, patience time.Duration) references.Verdict {
	if c := k.cfg.View().Runs; c != nil && s.First < c.First {
		s.First, s.Found = c.First, slices.DeleteFunc(slices.Clone(s.Found), func(f references.Found) bool { return f.Run < c.First })
	}
	switch whole, err := k.folder.Verify(&s, patience); {
	case err != nil:
		k.dispute.Store(&dispute{seat: seat, search: s, cause: err, at: time.Now()})
		return references.Refuted
	case whole:
		return references.Passed
	}
	return references.Undecided
}
