package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tally/internal/references/runs"
	"tally/internal/retention"
	"tally/verify"
)

// checkRuns keeps a node's runs of old references unless each has another copy. That one could be rebuilt from the log
// does not count: it takes an audit of all history, and payments are refused meanwhile.
func (o *Operator) checkRuns(ctx context.Context, r Release, h holder, others []verify.Seat, end uint64) ([]Kept, error) {
	unheld, failures := o.unheldRuns(ctx, r, others, end)
	for _, number := range unheld {
		archived, err := readAll(ctx, h, retention.Reading{From: number, To: number + 1, Runs: true, Archived: true}, r.Patience)
		if err != nil {
			return nil, err
		}
		e := retention.Evidence{Purpose: retention.Requested}
		if len(archived.UnreadRuns) == 0 {
			e.Archive = retention.Bytes
		}
		if retention.Decide(e) != retention.Delete {
			why := fmt.Sprintf("may have the last copy of run %d of the old references, which the archive does not give; and of the voters: %v", number, failures)
			return []Kept{{Folder: runs.Dir, LastCopy: true, Why: strings.ReplaceAll(why, "\n", "; ")}}, nil
		}
	}
	return nil, nil
}

// unheldRuns has some voters read their runs before a number, side by side. It gives those for which too few stand in, and why.
func (o *Operator) unheldRuns(ctx context.Context, r Release, voters []verify.Seat, end uint64) (unheld []uint64, why error) {
	reads, failures := make([]retention.Read, len(voters)), make([]error, len(voters))
	var reading sync.WaitGroup
	for i, seat := range voters {
		reading.Go(func() {
			reads[i], failures[i] = readAll(ctx, o.holderAt(seat.Identity, seat.Address), retention.Reading{To: end, Runs: true}, r.Patience)
			if unread := reads[i].UnreadRuns; failures[i] != nil {
				failures[i] = fmt.Errorf("%s: %w", seat.Identity, failures[i])
			} else if len(unread) > 0 {
				failures[i] = fmt.Errorf("%s cannot read %d of its runs", seat.Identity, len(unread))
			}
		})
	}
	reading.Wait()
	for number := uint64(1); number < end; number++ {
		e := retention.Evidence{Purpose: retention.Requested}
		for _, read := range reads {
			if _, unread := slices.BinarySearch(read.UnreadRuns, number); number < read.Next && !unread {
				e.Voters++
			}
		}
		if retention.Decide(e) != retention.Delete {
			unheld = append(unheld, number)
		}
	}
	return unheld, errors.Join(failures...)
}

// holdAllRuns reports whether the voters' runs are enough to let go of a disk that may hold any.
func (o *Operator) holdAllRuns(ctx context.Context, r Release, voters []verify.Seat) bool {
	var end uint64
	for _, seat := range voters {
		v, err := r.volume(ctx, o.holderAt(seat.Identity, seat.Address))
		if err != nil {
			return false
		}
		end = max(end, v.RunsEnd)
	}
	unheld, _ := o.unheldRuns(ctx, r, voters, end)
	return len(unheld) == 0
}
