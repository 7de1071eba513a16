package keeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tally/internal/references"
)

// dispute is another seat's search that this voter's runs contradict. Either of the two may be the faulty one.
type dispute struct {
	seat   string
	search references.Search
	cause  error
	at     time.Time

	verdict error // only settleDispute uses it
}

// settleDispute describes any recent dispute. It blames a voter only once the third has made the same search.
func (k *Keeper) settleDispute(ctx context.Context) error {
	d := k.dispute.Load()
	if d == nil || time.Since(d.at) > memorable {
		return nil
	}
	for _, third := range k.voters() {
		if third.Name == d.seat || d.verdict != nil {
			continue
		}
		s := k.searchAt(ctx, third, &d.search)
		switch _, differs := k.folder.Verify(&s, queryPatience); {
		case !answers(&s, &d.search):
		case slices.Equal(s.Found, d.search.Found):
			d.verdict = fmt.Errorf("this voter is faulty: it has refuted a search on which seats %s and %s agree", d.seat, third.Name)
		case differs == nil:
			d.verdict = fmt.Errorf("the voter in seat %s is faulty, as seat %s confirms, and this one signs no such search. Of the last: %w", d.seat, third.Name, d.cause)
		}
	}
	return cmp.Or(d.verdict, fmt.Errorf("this voter and seat %s disagree on a search, and the third has not said which is faulty. This one does not sign it. Of the search: %w", d.seat, d.cause))
}
