package bulk

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
	"tally/verify"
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

// checkPosts stops a run at a post that has not been compared by its true accounts, and never would be.
// That is so once a run vouches for its lines, by a wider waiver or for the histories, since the batch keeps both.
func (j *Job) checkPosts(ctx context.Context, c *comparison, left []uint32) error {
	vouches := c.excused > c.below || c.until > max(c.since, 1)
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(overlapQueries)
	for _, place := range left {
		line := j.line(place)
		plain, _ := ledger.Unwrap(line.Command())
		post, posts := plain.(ledger.Post)
		if !posts || post.Hold.Reference == "" {
			continue
		}
		if _, planned := j.planned()[ownHold(post.Hold)]; planned && j.sameFile(c.before) {
			asking.Go(func() error { return j.checkHoldAsPlanned(ctx, line.Row, ownHold(post.Hold)) })
		} else if !planned && vouches {
			asking.Go(func() error { return j.checkHoldKnown(ctx, c, line.Row, post.Hold.Reference) })
		}
	}
	return asking.Wait()
}

func (j *Job) checkHoldAsPlanned(ctx context.Context, row int, id ledger.HoldID) error {
	hold, stands, err := j.findHold(ctx, id)
	if err == nil && stands && hold != j.planned()[id] {
		return j.stopAtPost(row, id.Reference, "which stands between other accounts than the file gives it. Take the hold's line out, or give both another reference")
	}
	return err
}

func (j *Job) checkHoldKnown(ctx context.Context, c *comparison, row int, reference string) error {
	switch hold, err := askFor[ledger.ReferenceState](ctx, j, ledger.ReferenceQuery(verify.Owner(j.Cluster.Name()), reference)); {
	case err != nil:
		return fmt.Errorf("look for the hold of line %d: %w", row, err)
	case !hold.Booked:
		return j.stopAtPost(row, reference, "which the ledger does not know, so its accounts cannot be compared. Place that hold first, or take the line out")
	case hold.Entry >= c.before.index:
		return errMoved
	}
	return nil
}

func (j *Job) stopAtPost(row int, reference, why string) error {
	return fmt.Errorf("%s %w, and %s. Line %d posts the hold %s, %s", j.File.Name, ErrOverlap, j.nothingSent(), row, reference, why)
}

// findHold gives the accounts of a hold that stands.
func (j *Job) findHold(ctx context.Context, id ledger.HoldID) (_ route, stands bool, _ error) {
	hold, err := askFor[ledger.HoldState](ctx, j, ledger.HoldQuery(id))
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) {
		return route{}, false, nil
	}
	return route{hold.From, hold.To}, err == nil, err
}
