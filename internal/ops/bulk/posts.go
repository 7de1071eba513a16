package bulk

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tally/ledger"
)

// A post has no accounts of its own, so the ledger can compare it only while its hold stands. This file is for the others.

// holdsAmong gives the holds that some lines place, by their references.
func (j *Job) holdsAmong(places []uint32) map[ledger.HoldID]route {
	holds := map[ledger.HoldID]route{}
	for _, place := range places {
		plain, reference := ledger.Unwrap(j.line(place).Command())
		if hold, is := plain.(ledger.Hold); is {
			holds[ledger.HoldID{Reference: reference.Text}] = route{hold.From, hold.To}
		}
	}
	return holds
}

// asPlanned gives what a post will pay once the file has placed its hold, or nothing if the file has no such hold.
func (j *Job) asPlanned(post ledger.Post) []ledger.Command {
	hold, planned := j.planned()[ownHold(post.Hold)]
	if !planned {
		return nil
	}
	paid, reference := post.Payment(hold.from, hold.to, "")
	return []ledger.Command{ledger.Referenced{Reference: ledger.Reference{Text: reference}, Command: paid}}
}

// checkPostsKnown stops a run that vouches for its lines, by a wider waiver or for the histories, if a post's hold is still to come.
// Neither the ledger nor a later run would then compare that post.
func (j *Job) checkPostsKnown(ctx context.Context, c *comparison, left []uint32) error {
	if c.excused <= c.below && c.until <= max(c.since, 1) {
		return nil
	}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(overlapQueries)
	for _, place := range left {
		line := j.line(place)
		plain, _ := ledger.Unwrap(line.Command())
		if post, is := plain.(ledger.Post); is && post.Hold.Reference != "" && j.asPlanned(post) == nil {
			asking.Go(func() error { return j.checkHoldKnown(ctx, c, line.Row, post.Hold.Reference) })
		}
	}
	return asking.Wait()
}

func (j *Job) checkHoldKnown(ctx context.Context, c *comparison, row int, reference string) error {
	switch hold, err := askFor[ledger.ReferenceState](ctx, j, ledger.ReferenceQuery(j.Cluster.Name(), reference)); {
	case err != nil:
		return fmt.Errorf("look for the hold of line %d: %w", row, err)
	case !hold.Booked:
		return fmt.Errorf("%s %w, and %s. Line %d posts the hold %s, which the ledger does not know, so its accounts cannot be compared. "+
			"Place that hold first, or take the line out", j.File.Name, ErrOverlap, j.nothingSent(), row, reference)
	case hold.Entry >= c.before.index:
		return errMoved
	}
	return nil
}
